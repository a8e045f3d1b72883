# A mount's lookups waited for seconds while tasks started on its machine

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** Beside [a launch of 300 pinned mounts](../the-crowd.md), two other mounts' p99 save was 3 to 5 s, though none of their calls to a server took 100 ms.
We sampled a saving mount's kernel stacks and goroutines during the launch. On average 13 of its threads were in `m_start`, reading `/proc/PID/mountinfo` for a lookup.

**Cause** A mount that trusts no clock [reads its caller's table of mounts](bug-two-calls-are-taken-for-one.md) four times a second, before it answers a lookup.
That takes the kernel's one lock for all mount namespaces. Each `realmfs pin` holds it to copy, change and free a namespace, and on full cores its holders wait for their turn.
Every further lookup found no table, and began a reading of its own. Containers that start on a busy render node would do the same.

**Options**

| | Why not, or what it costs |
|---|---|
| Keep a table for longer. | It keeps its namespace alive, and the next reading still waits. |
| Make `realmfs pin` cheaper. | Other programs take that lock too. |
| Never wait for a table. | Four more round trips a second, even on a calm machine. |
| **Read it on a goroutine that the callers share, and wait only for its first 10 ms.** | Without a table each step of a path asks its shard, which is exact. |

**Gain** `MOUNTS=300 scripts/crowd DIR pinned --reads 50`, with the savers on cores of their own. The runs alternated on a quiet machine of 32 cores, and differ in this change alone.

| | p99 save before the launch, ms | During it | p99 snapshot during it | Last task, s |
|---|--:|--:|--:|--:|
| Without | 53, 28, 30 | 4,818, 2,068, 3,072 | 2,422, 1,447, 1,782 | 9.5, 6.8, 6.8 |
| With | 25, 29, 35 | 60, 68, 77 | 25, 36, 33 | 6.8, 6.4, 6.7 |

That is 2.3 times the quiet figure, and the target is 1.5. Two single runs with the fix gave 86 ms and 2,862 ms. In the latter the host took 30% of the savers' and servers' time.
There `m_start` was gone from the commonest stacks, and the saves queued for their directories.

**Wrong guesses** That the savers had run out of urgent reads, and then that it was the kernel's affair alone.

**Test** `TestASlowTableOfMountsHoldsUpNoCaller` has a pipe for the table, and fails if callers wait for it.
