# Timer slack for servers

**Problem** In a profile of lone saves, Go's monitor thread took 21% of the stores' CPU and 11% of the metas'. Every sync wakes it, and it then sleeps for 20 µs at a time while anything runs.
On a virtual machine each of those sleeps is dear. [An earlier try](server-cpu.md#not-done) was lost in the noise.

Clusters stood side by side on a quiet machine with 32 cores, and took turns at saving 400 KB by rename. Three runs of about 110 saves each. CPU is in ms for a save, with the idle time in between:

| | Metas | Stores | The median save, ms |
|---|---|---|---|
| The usual slack of 50 µs | 18.2, 19.2, 17.8 | 8.6, 8.4, 7.3 | 15.3, 16.1, 14.6 |
| **250 µs for all threads** | 16.6, 17.3, 16.0 | 7.4, 7.1, 6.3 | 14.8, 15.4, 14.7 |
| 1 ms for the monitor alone | 15.7, 16.8, 15.3 | 6.8, 6.4, 6.0 | 15.0, 15.5, 14.8 |

**Decision** The servers' units and `realmfs up` set 250 µs. The last row is better, but changing another thread's slack takes CAP_SYS_NICE, and servers have no privileges.
Mounts had the slack in these runs too, and saved a tenth. They keep the usual one, since they are started in many ways and have timers of 200 µs.
