# Priority on busy cores

## The problem

With a busy loop on every core, a warm task had taken three or four times as long, and a trial with a real-time reader had won most of that back.

## Measurements

The reads of a warm task on a default mount, in ms. Four cores each had a loop, and also ran the caller, the mount and three metas. The rest of the machine was busy too.
All threads of the mount were given the policy by `sched_setattr`, and the variants took turns. The mount had a scheduling group of its own, as under systemd.

| | The metas have a short slice and nice -20 | The metas compete too |
|---|---|---|
| MooseFS | 154, 95, 111 | 119, 143, 113 |
| Before [loans](lending-attributes.md) and [muted sockets](cheaper-round-trips.md) | | 1,000, 1,429, 1,346 |
| **With them, and no priority** | 851, 688, 623 | 660, 683, 820 |
| A slice of 0.1 ms, which Linux 6.12 gives anybody | 896, 589, 673 | 668, 911, 918 |
| Nice -10 | 719, 797, 750 | |
| Both | 965, 780, 686 | 647, 930, 1,013 |
| `SCHED_RR` | 558, 642, 668 | 379, 518, 644 |

Without the loops the same build took 458 to 616 ms, and the earlier one 656 to 717.

## The choice

**No priority.** Busy cores now cost a task about half as much again, and the policies that cannot starve a render gain nothing. Nice counts only within a scheduling group.
Real time gains a tenth to a third. But a mount that streams keeps several cores busy, so for the whole process it would starve a render.
For the reader alone it needs a thread that Go's runtime never spins or collects on, and the reader is any goroutine.

We had expected the short slice to help, since it lets a woken thread preempt. We guess that the caller's own waking is what is left, and that is not a file system's to change.
