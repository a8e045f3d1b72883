# A fence that needs no operator

## The problem

[After a fence](after-a-fence.md) a mount refuses all changes until each loss has been reported to a program. A renderer that is killed, or a shell, is never told,
so the mount needed a reset. A mount in a container needed one even after a failed `close`, and the fault tests reset it by themselves. Any file open for writing also failed every pinned task.

## The task as the unit

`realmfs pin` asks in the end whether its task has lost anything, so that answer is a report. The options were reasoned about, and only the last was built.

| Option | |
|---|---|
| Stay stuck until the failed task has ended | A task can run for a day. |
| Have `realmfs pin` kill a failed task | It needs no attribution of later calls. But it cannot kill a process that has changed its user, and a manager may have killed `realmfs pin` itself. |
| **Refuse that task's changes, and take everybody else's** | Chosen. The check is where the client admits a change. One at the start of a request would miss a `mkdir done` that waits through the outage. |

## Whose a call is

| Sign | |
|---|---|
| The caller's mount namespace | One system call. But a task that starts a container of its own would pass for an outsider, and could exit with 0 after a loss. |
| **Descent from `realmfs pin`**, which adopts orphans | Exact for visible callers, also through an inherited descriptor. It reads one file of procfs for each generation, at most every 100 ms for a thread, and only while tasks run. |
| **The node of the directory** | Every live directory is now bound from a view, so the nodes below are the task's own. That covers hidden callers, and orphans of a killed `realmfs pin`. |
| A node of each file for each task | Mappings of one file must share their pages. So a hidden open counts as made by any task that has looked the node up. |

The last row first had two faults. A frame that an outsider had once looked at left the mount stuck, so an ambiguous open for writing now walks again to a new node.
And a new task was refused a frame that the failed one still had open, which a test met by the race with the release. It now gets a node of its own, unless both open the file with `O_RDWR`.

A descriptor that a task passes to an outsider over a socket still counts as the task's on a mount that cannot see them, until the task ends.

## A close or an exit, in a container

A program that gets EIO from `close` and saves again sends the very requests of one that exits without closing, followed by another that writes `done`.
The lock owner is an address, which the next process gets again. So the requests alone cannot tell them apart.

| Option | |
|---|---|
| Count a handle's only FLUSH as a close, or carry on after some seconds | A `done` could follow a lost frame. |
| Commit each write of a hidden caller before it returns | Nothing could be lost, but a frame of 6,000 writes would take 6,000 commits. |
| **Search the host's procfs** | Chosen, where the mount has it. The caller is among the threads that sleep in FUSE before the answer and have run by the release. If all of those that could send a FLUSH were in `close`, so was it. |

Every doubt counts as an exit, and needs a reset as before: another thread's exit or `dup2` that ends in the same moment, or a kernel with other names for its waits.
A container with neither the host's pid namespace nor its procfs still needs `realmfs pin` or a reset.

## A dead mount's session

The servers cannot tell a dead mount from a paused one, but its successor can. A name made of the machine and the directory would fence a living mount that has been detached,
or one in another container. So each mount holds a lock on a file with its session's key, and a successor ends the sessions whose locks are free.
The guard could do that sooner, but it has no connection, and dies with a container.

A mount that was told to stop while its last flush could not finish used up its time, and never ended its session. It now keeps 4 s for that.

## What was run

- `realmfs torture` with no reset: `--rounds fences,wake --tasks --scenarios --light` for 40 s, and `--rounds wake,fences,wake,wake --seed 2 --wide --scenarios --harsh` for 60 s.
  Neither had a violation. The mount in a container lost ten sessions, six of them with writes to report.
- `TestASiteThatWasCutOffComesBackWithNoOperator`, once with 300 simulated nodes cut off for four minutes. Every node's next task saved within 10 s of the link's return, no `done` appeared,
  and no save or snapshot at home took a second. The simulation charges nothing for processor time.
