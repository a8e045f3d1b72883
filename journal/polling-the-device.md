# Polling the device

**Problem** A save makes 40 to 4,000 FUSE requests, one after another. In a profile of a 24 MiB frame, the mount's own code for writes took 9% of its CPU, with the client's lock and all copies.
Most of the rest was sleeping and waking. Each request woke the reader, its answer woke the caller, and a request that was not brief woke a second worker as well.

**Roofline** The caller must be woken once for each request. On the virtual machine used here that takes about 35 µs.

**Decision** After an answer the reader polls for 100 µs (`internal/mount/device/reader.go`). Each miss in a row doubles the number of requests for which it does not poll, up to 127. An idle mount does not poll at all.
A request that waits no longer wakes another worker. It only arranges that the next request will, if one comes (`turn.go`).

A file system that answers ENOENT at once, in series of 100 lookups, on six cores of a noisy virtual machine. Three runs each, in turn:

| | Mean time of a request, µs | The server's CPU, µs | Its sleeps | With a busy loop on every core: time | CPU |
|---|---|---|--:|---|---|
| Before | 79, 86, 87 | 34 to 37 | 1.0 | 77, 116, 118 | 23 to 33 |
| A dispatcher waits for every request, without polling | 94, 106, 114 | 55 to 65 | 2.0 | 93, 143, 156 | 33 to 65 |
| **The reader polls, and then waits itself** | 38, 42, 43 | 40 to 45 | 0.05 | 63, 80, 89 | 30 to 47 |

Real saves with a busy loop on every core were the same before and after, within a noise of a third. The mount's CPU for 4 KiB writes rose by 30% there.

**On a quiet machine it may lose.** Three runs each, in turn, on 32 idle cores. Medians, in ms. The second commit has other changes too, so polling is the likely cause and not a proved one.

| | `c4729c40` | `c2cb7c29` |
|---|---|---|
| 1 MiB by rename | 14.8, 15.2, 13.2 | 13.3, 12.2, 10.9 |
| 24 MiB as OpenEXR writes it | 79, 90, 84 | **101, 100, 94** |
| 16 MiB in writes of 4 KiB | 156, 148, 131 | **191, 189, 181** |

A polled request takes about 45 µs on both machines. One that is not polled takes 35 µs on the quiet one, and 90 on the noisy one. We guess that the quiet one often runs caller and reader on one core, which polling prevents.
On the noisy one, polling alone took the three rows from 19, 140 and 373 ms to 15, 83 and 186. With `sched_yield` between reads they were 13, 92 and 198, and with a pause of 4 µs 17, 102 and 211 (one run each).
The next step is to time those four on a quiet machine, since a yield would let the caller stay on the reader's core.

**Why [an earlier spinning reader](cached-requests.md) gained nothing** We think that it was because the device stayed in Go's poller. Every request then still wakes the thread in `epoll_wait`, at the caller's expense.
Now the poller has an epoll instance of ours, and the device is in that only while somebody sleeps (`waker.go`).

**A wrong guess** Our first design had one waiter, the dispatcher, which handed every request to a worker. That is the second row. It is what a machine with busy cores gets, since polling mostly pauses there, and saves took 40 to 70% longer in one run.

**Not built**

- FUSE over io_uring is switched off in the kernel that we had (`fuse.enable_uring=N`).
- Larger requests. `fs.fuse.max_pages_limit` is 256 by default, and within that limit a larger piece would no longer show the end of a `writev`. Real programs' writes are under 50 KB anyway.
- A write that does not take the client's lock. `File.Write` is 6% of the mount's CPU for a frame, copy included, and the lock does not show in the profile.
