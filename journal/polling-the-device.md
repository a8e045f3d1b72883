# Polling the device

**Problem** A save makes 40 to 4,000 FUSE requests, one after another. In a profile of a 24 MiB frame, the mount's own code for writes took 9% of its CPU, with the client's lock and all copies.
Most of the rest was sleeping and waking. Each request woke the reader, its answer woke the caller, and a request that was not brief woke a second worker as well.

**Roofline** The caller must be woken once for each request. On the virtual machine used here that takes about 35 µs.

**Decision** After an answer the reader polls for 100 µs, and yields its core between reads (`internal/mount/device/reader.go`). Each miss in a row doubles the number of requests for which it does not poll, up to 127. An idle mount does not poll at all.
A request that waits no longer wakes another worker. It only arranges that the next request will, if one comes. While several threads ask, [a second worker now polls](several-readers.md).

A file system that answers ENOENT at once, in series of 100 lookups, on six cores of a noisy virtual machine. Three runs each, in turn:

| | Mean time of a request, µs | The server's CPU, µs | Its sleeps | With a busy loop on every core: time | CPU |
|---|---|---|--:|---|---|
| Before | 79, 86, 87 | 34 to 37 | 1.0 | 77, 116, 118 | 23 to 33 |
| A dispatcher waits for every request, without polling | 94, 106, 114 | 55 to 65 | 2.0 | 93, 143, 156 | 33 to 65 |
| **The reader polls, and then waits itself** | 38, 42, 43 | 40 to 45 | 0.05 | 63, 80, 89 | 30 to 47 |

Real saves with a busy loop on every core were the same before and after, within a noise of a third. The mount's CPU for 4 KiB writes rose by 30% there.

**Without the yield it lost on a quiet machine.** Three runs each, in turn, on 32 idle cores. Medians, in ms. The second commit has other changes too. The table above was also made without the yield.

| | `c4729c40` | `c2cb7c29` |
|---|---|---|
| 1 MiB by rename | 14.8, 15.2, 13.2 | 13.3, 12.2, 10.9 |
| 24 MiB as OpenEXR writes it | 79, 90, 84 | **101, 100, 94** |
| 16 MiB in writes of 4 KiB | 156, 148, 131 | **191, 189, 181** |

There the kernel often runs caller and reader on one core, as 5,000 involuntary switches in 8,000 requests show. That needs no waking at all, and a spinning reader spoils it.
One program with four modes, on the quiet machine, three runs each. "Busy" is eight cores, each with a busy loop:

| | No polling | Spinning | **With `sched_yield`** | Timing both, and keeping the faster |
|---|---|---|---|---|
| An empty request, µs | 21, 21, 19 | 28, 29, 26 | 21, 21, 20 | 24, 26, 21 |
| 24 MiB as OpenEXR, ms | 86, 146, 88 | 107, 109, 88 | 92, 100, 86 | 96, 98, 98 |
| 4 KiB writes | 177, 171, 127 | 188, 145, 184 | 158, 171, 132 | 161, 185, 154 |
| 1 MiB by rename | 10.9, 13.9, 9.4 | 14.0, 13.1, 10.9 | 11.6, 13.8, 11.5 | 10.9, 11.8, 10.1 |
| A second task | 546, 514, 499 | 342, 515, 349 | 354, 373, 395 | 316, 351, 421 |
| A small first task without leases | 352, 393, 404 | 374, 445, 389 | 370, 358, 388 | 383, 364, 380 |
| Busy: OpenEXR | 145, 177, 175 | 143, 130, 156 | 145, 188, 134 | 146, 152, 156 |
| Busy: 4 KiB writes | 487, 411, 468 | 355, 331, 302 | 386, 281, 296 | 393, 325, 302 |
| Busy: 1 MiB by rename | 20.5, 18.7, 18.8 | 21.0, 17.2, 19.4 | 25.3, 19.2, 19.6 | 20.6, 17.9, 19.3 |

The yield removes the loss, and keeps the gains on busy cores. In one run on the noisy machine, 4 KiB writes took 373 ms without polling, 186 with spinning and 198 with the yield.
Four Go processors in place of two, with spinning, gave 92, 88 and 90 for OpenEXR and 357, 327 and 329 for the task. With the yield (one run) they gave 101 and 330. That is too little to change the number.

**In a burst** a frame's 98 writes of 4 KiB take twice as long as the 4 ms that they take alone. By [our model](save-roofline.md), that is a third of the p99 in `burst`. We suspected the pauses in polling, wrongly.
The quiet machine, `burst --rate 300 --burst 1 --duration 2s`, two runs each. The host spoilt a third round.

| ms | Those writes, median | p97 save |
|---|---|---|
| **As it is** | 8.4, 8.2 | 33.5, 33.4 |
| No polling | 11.8, 11.8 | 42.6, 45.6 |
| No pauses | 7.8, 8.4 | 33.4, 35.6 |
| Polls of 400 µs | 8.3, 8.9 | 31.6, 33.8 |
| Both | 7.9, 9.2 | 29.2, 37.1 |
| Both, and only one yield in each poll | 9.1, 10.1 | 31.1, 39.0 |
| Both, and no yield | 10.6, 11.8 | 39.6, 48.4 |

The cause is not known. The same reader answers about 25 other requests in that time, and each that has to wait moves the reading to another thread.

**Why [an earlier spinning reader](cached-requests.md) gained nothing** We think that it was because the device stayed in Go's poller. Every request then still wakes the thread in `epoll_wait`, at the caller's expense.
Now the poller has an epoll instance of ours, and the device is in that only while somebody sleeps (`waker.go`).

**A wrong guess** Our first design had one waiter, the dispatcher, which handed every request to a worker. That is the second row. It is what a machine with busy cores gets, since polling mostly pauses there, and saves took 40 to 70% longer in one run.

**Not built**

- FUSE over io_uring is switched off in the kernel that we had (`fuse.enable_uring=N`).
- Larger requests. `fs.fuse.max_pages_limit` is 256 by default, and within that limit a larger piece would no longer show the end of a `writev`. Real programs' writes are under 50 KB anyway.
- A write that does not take the client's lock. `File.Write` is 6% of the mount's CPU for a frame, copy included, and the lock does not show in the profile.
