# Lookups without the followers

**Problem** A directory that is being rendered into gets no read leases. A save by rename looks up three names there, with the directory locked, and for each the leader asked its followers whether it still led.
That took 0.26 ms of a lookup's 0.62, and four messages between metas.

**Options**

| Option | Why not |
|---|---|
| The leader trusts its own clock | A paused virtual machine then gives old answers. We [took that out](read-leases.md). |
| Leases on busy directories, or on the names that a mount has just made | Every paused saver would hold up the others. |
| The client asks a follower beside the leader, [as for renewals](one-round-trip.md) | It would serve mounts without clocks too, but takes a second call. Not built. |

**Decision** While a client's term runs, no later leader applies a change that would break a lease (R17). That holds whether or not the client has the lease.
So a client says in each lookup whether it is in the first half of a term, and the leader then answers alone if a lease *could* cover the whole answer (`shard/lookup_in_term.go`).
The answer grants nothing and starts no term. It rests on the client's clocks exactly as its cache does. Mounts that rely on no clock [got it later](fewer-steps-in-a-save.md), within one system call.

The leader still asks its followers if the file is being written, or if it has proposed a change in that directory, since a successor could apply either without waiting.

**Gain** On a quiet machine at 300 saves a second, six runs in turn: the median lookup fell from 0.60 to 0.73 ms to between 0.42 and 0.50, and the metas' CPU by 7 to 10%. [The table](order-of-calls.md#each-changes-gain) has the saves.
