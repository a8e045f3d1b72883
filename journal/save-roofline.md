# The roofline of the slowest saves

**The target** is a p99 of a third of the better peer's: about 6 ms in `plain-burst` and 9 in `burst`. **It is missed.** A quarter of the saves are by rename, so the p99 is that of a slow save by rename.
[A later entry](fewer-steps-in-a-save.md) has counts, and what was removed since.

## One save by rename

400 KB in three writes, traced on a quiet virtual machine with 32 cores and one disk, with leases. The floor is an estimate, from [calls and syncs](the-shape-of-a-commit.md) that were timed in a tight loop.

| ms | Takes | Floor |
|---|--:|--:|
| Three walks of the path, 27 requests of the kernel | 1.2 | 0.6 |
| Three lookups (1.5 [without the followers](lookups-in-a-term.md)) | 2.2 | 0.3 |
| The writes | 0.6 | 0.2 |
| Staging, of which the syncs take 0.9 | 2.0 | 1.0 |
| Three commits, of which the syncs take 1.2 | 4.8 | 1.4 |

A lone save took 12 ms. Its floor is 3.5 ms, and about 5.5 in writes of 4 KiB. Between the syncs, a commit passes six places that each take 0.1 to 0.2 ms and start on a core that was idle.
Over half of the servers' CPU is in the kernel, and half of that in switching tasks.

## What a redesign could gain

We modelled one mount's log and directory locks as queues, with those times and the benchmark's arrivals. The model was not kept. It gave p99s of 17.5 and 25 ms, where the machine gave 24 and 48,
because every step also gets slower in a burst. So it only ranks the options. Each row is one change alone:

| Modelled p99, ms | `plain-burst` | `burst` | |
|---|--:|--:|---|
| As it was | 17.5 | 25.1 | |
| [Order by the lookup](order-of-calls.md) | 15.5 | 22.2 | Built |
| Lookups without the followers | 16.0 | 23.1 | Built |
| Turns for rewrites and patches | 17.2 | 24.2 | Built |
| Several commits in flight to one shard | 17.4 | 24.9 | |
| No directory lock | 16.5 | 23.9 | The kernel's |
| No wait for other frames at all | 14.3 | 19.0 | Breaks P2 |
| The commit runs beside the staging | 13.8 | 20.8 | See below |
| Commits, lookups and staging near their floors | 7.0 | 13.9 | |

By that model, the target is below what these promises allow on this machine, even near the floors.

**A commit beside the staging** is the largest gain left, and we did not build it. The shard would log versions that may never become durable. After a crash of the client, only the stores could tell how that ended.
Readers and snapshots of the shard would have to wait for them, which R1 forbids, and a store that has lost its disk cannot tell.

## What gained nothing

The first two ran side by side with a control. The third had its control in other runs, on a disturbed host.

| Try | Result |
|---|---|
| Huge pages for the heap, and for the program's text, in all nodes | A lone save on a busy machine took 18.8 and 19.6 ms, against 18.6 and 18.9. |
| A mount that polls its sockets without end | 15.2, 16.6 and 14.0 ms, against 15.3, 16.1 and 14.6. |
| All nodes do that | A commit took 1.16 and 1.23 ms, against about 1.3, for a core each. |
| Time slices of 100 µs, by `sched_setattr` | A p97 of 19.2, 18.2 and 17.5 ms, against 19.6, 16.9 and 16.7. |

One run each with one Go processor, with four, and with hardly any collections gave p99s of 35, 30 and 28 ms, against 25.

## The whole scenarios

`scripts/compare DIR plain-burst burst` on the quiet machine, with leases, three runs in turn. `04e7255c` also has the yield between polls, and several new features.

| p99 save, ms | `d7851276` | `04e7255c` | MooseFS | Over MooseFS |
|---|---|---|---|--:|
| `plain-burst` | 24.1, 23.4, 27.3 | 28.9, 23.4, 25.5 | 23.6, 16.4, 14.2 | 1.55 |
| `burst` | 66.2, 68.2, 53.4 | 74.7, 34.7, 53.0 | 33.5, 24.1, 24.7 | 2.14 |

**These runs show no gain in `plain-burst`, and the ranges overlap in `burst`.** At a steady 300 saves a second, the changes had cut the p97 of `plain-burst` by a sixth.
We do not know why that does not show here. A p99 rests on ten saves of one second, at a higher rate, and the other features were not timed by themselves.
