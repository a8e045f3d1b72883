# One round trip for a system call, with no clock

## The problem

A mount on a virtual machine took no read leases, since its clocks may hide a pause. Every step of a path then asked a leader, and the leader asked its followers.
A warm render task made over 10,000 such calls and took 8 to 10 s. `TestPromisesHoldWithoutReadLeases` ran out of time on a slow machine.
About five sixths of the time that its final reading spent in system calls went to `stat` and `open`, most of them on the way into a snapshot.

A machine that may have been paused must hear from a majority during each call. So the floor is one round trip for each system call: 1,650 for that task.

## The design

| Rule | Why |
|---|---|
| Such a client takes leases that have no term. | The leader treats it as an idle holder. It queues recalls and waits for none, and removed files still wait for its report. |
| A cached record counts once its shard has answered a request that was sent after the call began. | That answer carries all recalls. Ticks give the order, so no clock is needed. |
| A record that is newer than the walk makes other shards be asked again. | Otherwise a walk could find a directory that has just been published, and miss its files. This is why [asking side by side was once rejected](paths-without-leases.md). |
| The client asks the leaders and enough followers itself, with one call to each node for all shards. | The top three levels of a tree are spread, so the task's paths cross three shards. Any doubt is left to the ordinary renewal. |
| A directory's whole record is needed unless procfs shows a call that returns no attributes. | A place lease does not cover times, and no clock can bound their age. |
| A request continues its thread's walk only under the two rules of `internal/mount/walks.go`. | The kernel does not say where a call begins. |

[A count of system calls](counting-system-calls.md) has since replaced the proof behind the second rule, and this paragraph's limits.
The mount's second rule holds for `stat`, `access`, `chdir` and an open for reading, and keeps the gap [that it had before](reading-the-new-mount.md).
Every other call can end at the lookup of a directory, so it takes a round trip for each step.

A mount in its own pid namespace sees all callers as thread 0, and only the first rule applies. It takes one round trip for each step, where it took four.
Callers in containers on a mount of the host are visible, and are not affected.

## What each change gained

The quiet machine has 32 virtual cores, and its figures are three runs each. The others are single runs on six cores of a busy machine, and only guided the work.

| Change | Before | After |
|---|---|---|
| Leases without a term, with ordinary renewals | over 10,000 calls for a task | 3,920 |
| The client asks the followers | metas' CPU for a task 2.2 s | 1.1 s, in 3,310 calls |
| Those two, for a `stat` into a snapshot | 3,770 µs | 1,990 µs |
| [Polling the device](polling-the-device.md), likewise | 1,990 µs | 830 µs |
| One header for all shards, and the renewal on its caller's goroutine; quiet, a warm task | 1,616, 1,531, 1,711 ms | 1,413, 1,483, 1,392 ms |
| The caller uses the sockets itself; a `read`, three runs | 475, 415, 593 µs | 583, 294, 446 µs |
| and polls for the replies | | 342, 267, 193 µs |
| Those two, with renewals answered on the connection's goroutine and all other work up to `436f6e72`; quiet, a warm task | 1,421, 1,486, 1,291 ms | 1,077, 1,039, 1,034 ms |
| The three changes for busy directories (below); an entry of a snapshot under the fault test's load | 41 ms, and 75 from a container | 22 and 46 ms |
| All together, with the fetching of subtrees: the fault test's final reading | 58 s for 2,827 entries | 23 s for 3,396 |
| and its slowest scan of the live tree | 2.24 s | 0.91 s |

## What lost

- **Polling at the meta too** (`13e0aec6`) gave a `read` in 103 to 147 µs. But one client then keeps a core of each meta busy, and on shared cores a `stat` took 500 to 1,600 µs. It could pay only on a network as fast as loopback.
- **Letting the kernel keep a directory's attributes for one tick, with trusted clocks** (`18455404`) cut a task from 15,230 requests to 8,960, and from 690 to 1,000 ms to 400 to 590 ms.
  The timeout begins when the caller wakes, so a pause just then stretches it without limit. A lookup could check afterwards what the kernel judged by. But `fstat`, `stat(".")` and `..` would
  send no request at all, and could be wrong after a pause. We found no exact way below two requests for a step, so this belongs in an option, which is not built.
- **The mount judging permissions itself** would save the same requests. It sees neither a caller's other groups nor its capabilities, and `..` would again send nothing.
- **Joining the steps of hidden callers by their order**, with a check at the last step, is wrong for `open(O_PATH)` followed by `fstat`.
- **A host's clock** was not tried, since we have no guest that can really be paused.

With trusted clocks the mount's handlers take 6% of a warm `stat`. The rest is the kernel, mostly the waking of the caller's core: about 28 µs for a request on the quiet machine.
A warm task there takes 1.1 to 1.8 times as long as on MooseFS, which misses the target of 0.6.

## Wrong guesses

- We expected one renewal for each call to make the final reading three times as fast. It gained a sixth, since a path crossed several shards and each request of the kernel woke two idle cores.
- All was tuned on quiet trees, and under the fault test's load nothing had been gained. One run with TLS and all faults (seed 3701) broke Y1: reading a snapshot took 24 s, where the longest had taken 15 s before.
  A busy directory got no lease, a renewal was refused while its shard lacked the latest event, and any other thread's answer made a walk ask again. With those three mended the longest took 15.5 s.
- The second rule at first also covered removals, renames and opens for writing, which we thought could be checked by where the call may begin. A second reader got ENOENT for a file that another mount had closed, in 6 tries of 6:
  one call got EISDIR, and the next had the same registers and began in that directory, directly or through `/proc/self/fd`. `TestTwoCallsWithoutClocksAreNotTakenForOne` has both cases.
- A name in `.snap` is still asked for again after each event of the timeline, so where snapshots come and go all the time it costs a call.

## A directory that outgrows the cache

One lease covers a whole directory, so one with more entries than the cache holds was evicted whole. Its later pages then continued nothing, and each name cost a call.
The cache now keeps a window that moves along with the reader (`metacache/window.go`). Listing 3,000 names with their attributes through a cache for 900 takes at most 10 calls.
