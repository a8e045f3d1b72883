# Answering from the writer's core

**This gained nothing, and is not in the product.** Its code, which had tests, is lost.

**Problem** On the virtual machines with AMD cores on which we measure, a WRITE of 4 KiB takes about 22 µs while writer and reader happen to share a core, and [80 to 90 in a burst](several-readers.md).
The mount's own part has a median of 40 µs there, and the two largest items in its profile are switching tasks and waking them. On an Intel machine a write takes 22 µs either way.

Linux wakes a caller on an idle core, and not on the busy one that answers. But a core counts as idle while it runs only threads under `SCHED_IDLE`.
An earlier trial put the reader itself under that policy, and made bursts worse, since all other callers then waited for a thread that could be starved.

**The design** One thread in C, outside Go's runtime, waits under `SCHED_IDLE` on the core of whoever writes in series. A worker posts the 24 bytes of each answer to it, and the thread writes them to the device.
If it does not take one within 40 µs, the worker does it. A timer gives the thread the normal policy back after a millisecond without an answer, so a busy core stalls nobody for long. It is used only where ordinary answers take over 10 µs.

## The first try (`dcafa71b`)

At the burst's peak, the p99 was 52 and 54 ms, against 45 and 43 without it. The thread took 12,500 of 45,000 answers, missed 8,300, and was moved 7,100 times at 100 µs each. We found two faults:

- Answers that came while it was still moving counted as misses, and so moved it again.
- It took the writer to have left its core unless that preempted it at once. In a trace on the Intel machine, the writer did so only every other time.

## The second try (`c93a3c10`)

The thread moves itself and says when it has arrived, and it counts preemptions from one answer to the next. On the Intel machine it then took two answers in three, with two moves for a frame.
A quiet machine with 32 AMD cores, three rounds in turn, in ms:

| | Without | With it |
|---|---|---|
| `burst`, median | 11.6, 10.7, 11.1 | 13.6, 11.6, 11.7 |
| its p99 | 35, 32, 37 | 40, 36, 36 |
| 24 MiB as an EXR, median of three | 123, 127, 123 | 92, 110, 130 |
| 16 MiB in writes of 4 KiB | 198, 205, 226 | 185, 219, 253 |

**We do not know why it did not pay.** The thread was preempted 4,000 to 12,000 times in each run on the mount that we looked at, so it did share the writer's core for a good part of the writes.
That run had no probes. Our guess is that it only moves the cost: the request's bytes still cross from the writer's core to the worker's, and any of Go's threads that is woken on the "idle" core drives the writer away.

Whoever goes on should first time this with no file system behind it, on such a machine. The 22 µs were seen with reader, answer and writer all on one core, and this design has only the last two there.
