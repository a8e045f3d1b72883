# Counting system calls

## The problem

A mount that trusts no clock must hear from its shards during each system call. To [ask once for a whole path](one-round-trip.md), it must know which requests are of one call, and FUSE does not say.
Three proofs from registers, tables of mounts and the caller's path [each had a gap](fixed/bug-two-calls-are-taken-for-one.md).

## Options

| Option | Verdict |
|---|---|
| Ask at every step | Exact, with five times the calls. It is what a mount does that cannot count. |
| Answer a step from the cache where the kernel must send another request, and let the last one check them all | We had planned this, but no step is such. A directory's lookup can end its call by crossing a mount, perhaps of a namespace that nobody can list. A check of permissions can end it by `..`, or be refused by a security module. |
| The kernel's stack in procfs, or `FUSE_STATX` | They tell a check of permissions from a final answer, but not whether a request follows, nor where the call began. |
| Check permissions in the lookup | It halves the requests, and leaves the same question between two lookups. |
| A perf counter of `sys_enter` for each thread | Anybody's BPF program on that tracepoint can filter the events, and an `execve` of a setuid program detaches the counter. Both would look like one long call. By reading. |
| A hardware breakpoint at the call's return | A trap for each call, and a signal's handler runs before it. By reading. |
| **A BPF program on the raw tracepoint `sys_enter`, which counts in a mapped array** | Chosen. The count is the fact itself, and every doubt makes it grow. |

We had rejected a tracepoint before, unmeasured, because it slows the whole machine.

## Why the count can be believed

| Case | What happens |
|---|---|
| Two threads share a slot, or a thread's id is used again | The count grows, and the mount asks. |
| The kernel skips the program, since it is already running on that processor | The kernel counts such misses, and they are added to every thread's count. |
| A worker of io_uring, or a thread that dumps core, sends requests in no call | Procfs must show a call, and the same one. |
| `io_uring_enter` does work that was asked for after it began | It continues no walk. |
| The mount is in another pid namespace, so its ids are not the kernel's | It does not count. |
| The kernel walks again after ESTALE | That answer ends the walk. |

One rule needs no count: a lookup follows the request for its directory's attributes. It looks back at a request that the kernel always sends, and so predicts nothing.

Mounts find the program by its name and share its link, so the cost does not grow with their number. Nothing is pinned, and the kernel unloads it when the last has died.

## What it gains and costs

Three metas and four shards on four cores of a busy machine with Linux 6.18, with default mounts. The three variants took turns, three times. The path has eight directories.

| | The proof from the path | Ask at every step | The count |
|---|--:|--:|--:|
| A warm task, calls to servers | 3,330 | 16,880 | 3,323 |
| The same with `--read-leases`, one run | 2,290 | 15,840 | 2,283 |
| Its time, ms: the third task of each run | 1,186, 562, 639 | 812, 855, 817 | 411, 447, 439 |
| A deep `stat`, reads of shards | 4, side by side | 13 | 4, side by side |
| Its time, µs | 1,421, 692, 688 | 1,358, 947, 834 | 550, 586, 639 |
| A deep save by rename, reads of shards | 39 | 40 | 15 |
| Its time, ms | 13.4, 6.5, 7.0 | 7.9, 6.7, 6.9 | 5.7, 24.0, 6.1 |
| `getppid` in another program, ns: the best of 80 rounds | 113, 100, 95 | 105, 96, 91 | 139, 113, 107 |

So every call on the machine takes 15 to 35 ns longer. The saves' times show only the noise of a shared disk. The program is 1.5 MB larger, for the library cilium/ebpf.

A walk [must not go on across `..`, a link or a rename's second path](one-walk-for-a-call.md), though the count would allow it.
