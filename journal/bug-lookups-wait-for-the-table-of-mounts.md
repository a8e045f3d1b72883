# A mount's lookups waited for seconds while tasks started on its machine

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** Beside [a launch of 300 pinned mounts](the-crowd.md), two other mounts' p99 save was 3 to 5 s, though none of their calls to a server took 100 ms.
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

**Gain** `MOUNTS=300 scripts/crowd DIR pinned --reads 50`, with the savers on cores of their own. These are single runs on different quiet machines, and were not alternated.

| | p99 save before the launch | During it | Slowest read |
|---|--:|--:|--:|
| Before | 59 ms | 5,104 ms | 6,779 ms |
| After, while the host took 30% of the savers' and servers' time | 68 ms | 2,862 ms | 103 ms |
| After, on a calm host, without sampling stacks | 46 ms | 86 ms | not recorded |

In the second run `m_start` was gone from the commonest stacks, and the saves queued for their directories.

**Wrong guesses** That the savers had run out of urgent reads, and then that it was the kernel's affair alone.

**Test** `TestASlowTableOfMountsHoldsUpNoCaller` has a pipe for the table, and fails if callers wait for it.
