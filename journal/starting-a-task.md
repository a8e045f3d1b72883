# A task's round trips

## The problem

A warm pinned task reads nothing from the servers, and yet made 230 calls to the metas, 110 of them in a row. It had made 60 two releases before, and no test noticed.
A log of each call beside each request of the kernel showed three causes. This is a task that saves one frame by a rename, five directories deep:

| Part | Round trips | Why |
|---|--:|---|
| The start | 12 | Each system call of `realmfs pin` asked afresh: two opens, two stats and four `open_tree`. The task's note, its pin's tag and the pin went one after another. |
| The save | about 60 | Each request about the live directory checked its whole way, one shard after another. An open makes three such requests, and a rename five. |
| The end | 7 | The way once more, and then the last note |

## The floor

A mount without a clock must hear from the shards in each call before the kernel judges permissions. So a save takes six round trips: that check and the create, the bytes and their commit, and the check and the rename.
The start must resolve paths, and then ask about what they lead to: two. The end takes one. That is nine.

**The task took eleven,** until [the changes below](#from-eleven-to-nine). An open checks the live directory twice, and a rename once for each path. For a while each call's checks shared a walk, and the task took nine (0.73 s, 20 calls).
But between two checks a path can have passed a link on another file system, and [that gave a wrong answer](one-walk-for-a-call.md).

The aim was seven, and 12 calls. It would need each check to ride in its commit, so that the shard judges permissions and ways. That has not been built.
Each of the six checks is also two or three calls, since it asks a majority itself to save a round trip.

## What was changed

Round trips in a row, at depth 5, from such logs. Each row includes those above it. The third is put together from two logs, and the fourth's start is that of a user's task. The task's program also calls `fstat` once, which is left out.

| Change | Start | Save | End |
|---|--:|--:|--:|
| None, with [counted calls](counting-system-calls.md) | 12 | about 60 | 7 |
| The way's shards are asked side by side, once in each walk. The end's check goes beside its note. | 12 | 18 | 1 |
| The checks after a call's last lookup [go on with its walk](one-walk-for-a-call.md), and the way is checked once in each call | 12 | 8 | 1 |
| The gate is opened once for all binds. The live directory's bind compares its inode, in place of two stats. Pins, tags and the note go side by side. | 5 | 8 | 1 |
| Root's `realmfs pin` keeps one walk from its first open to its last bind | 2 | 8 | 1 |

With the last row, further named directories cost no round trip, up to seven pins. A user's task pays one for each directory, and another for each live one.

## The result

Three metas and four shards, TLS, and [a link of 70 ms](long-links.md), on three cores of a busy machine. The task reads 260 files and saves 4 KiB. There were three runs of each.

| A warm task | Before: s; calls to metas | After |
|---|--:|--:|
| Root's, at depth 1 | 2.96 to 3.01; 69 to 70 | 0.94 to 1.00; 22 to 23 |
| At depth 5 | 6.83 to 6.89; 183 to 185 | 0.90 to 0.92; 25 |
| At depth 8 | 8.12 to 8.17; 217 to 220 | 0.87 to 0.93; 24 to 25 |
| At depth 5, where another mount has just saved | | 1.11 to 1.17; 28 |
| A user's, after that, so with two lookups | | 1.24 to 1.37; 36 to 39 |
| A take's | 9.2 to 9.5, with one small file read | 3.8 to 4.0; 102 to 104 |

A first task without a save, with warm caches, took 0.62 to 0.66 s under `realmfs pin`. From a mounted snapshot it took 0.35, 0.38 and 0.73 s, beside a build.

`TestAWarmTaskMakesFewCalls` counts with one meta. At depths 1, 5 and 8, root's task made 44, 79 and 106 calls there, and a take's 79, 117 and 146. They then made 18 at any depth, and 55 to 58.

## Options for the start

| Option | Verdict |
|---|---|
| One command, in which the mount resolves the paths itself | It would have to repeat the kernel's checks of permissions, links and other mounts, and the binds would walk the paths again all the same. |
| Open the paths on several threads | The calls stay as many, and the binds must be made by the one thread that is in the new namespace. |
| Plain `openat` for `openat2` and `open_tree`, as an earlier trial did | Counted calls have made that needless. |
| **The thread asks that its calls be one walk** | Chosen. A task is promised only what was confirmed before `realmfs pin` began. The caller says so itself, and nothing is guessed. |
| The same for every user | Refused. She could keep a directory's old mode for as long as she liked, and so enter what was made there after a `chmod`. A time limit would rest on a clock. |

## Wrong guesses

- We took it that the note and the pins were independent. But a rollback could fall between them, and the task would write afterwards from inputs of before. So rollbacks count from the earliest of their positions.
- At first the walk lasted until the command had ended. A link in another file system can lead to something that is newer than the walk, and the task was then shown the directory that had had the name before.
  The walk now ends before any link is followed, and before the command is looked for. So a path with a link costs what it did.
- We thought that only ".." needed the walk to begin anew after the kernel had followed a move. The second reader saw that the check of the live directory's path needs it too. No test forces that race.
- We expected a place lease to do for every step of a way. It does not cover the mark of a rollback, so the live directory itself needs its whole record.

## From eleven to nine

A log of each call showed what else could go. These counts are for three metas and four shards, five directories deep, and include the program's `fstat`. Each row's share is counted in those logs.

| Change | Calls | Round trips |
|---|--:|--:|
| Before | 26 | 12 |
| The timeline checks the task's paths in its last note. It decides every move of a directory, so it need not ask the shards. Only if it says no are they asked. | -3 | |
| A launch's pin does not ask for the directory's tag, which its walk has just learnt | -1 | |
| An open's second check of the live directory stays in the walk, if its text is that directory's own path and one name | -2 | -1 |
| So does a rename's [second path](retracing-a-rename.md) | -2 | -1 |
| Now | 18 | 10 |
| A take's task, before | 103 | 49 |
| Those four | -8 | -2 |
| The shot is resolved by one `openat2`, and not by a call for each step | -12 | -4 |
| Declarations are read again only if a listing shows another inode or generation, and side by side. Each further take of the shot used to add 6 round trips, and now adds none. | -8 | -4 |
| A task looks at the last frame before it looks for the take's snapshot | -3 | -2 |
| Now | 72 | 37 |

Behind a link of 70 ms, on busy cores, root's task took 0.94 to 0.97 s before and 0.80 to 1.01 now. A take's took 3.7 s, and now 2.8 to 3.0.
We think that the slower runs have lost the last two changes, since the mount could not see a preempted caller's system call in time.
Once the first check took the short cut too, root's took 0.74 s and 17 calls in three runs of four, and 0.82 s and 19 in the other.

We first let a bare name pass for an open too. But that may be a link on another file system, which can lead in, out by "..", and in again.

## The task's own time

`scripts/compare DIR tasks` on a quiet machine with 32 cores, six runs of each, in turn. "After" also has [listings as blobs](listing-blobs.md). Times are in ms, without the start of `realmfs pin`, which adds 40 to 90.

| | Pinned | MooseFS, beside it | Ratio of the medians | Aim |
|---|---|---|--:|--:|
| A first task, before | 151, 126, 148, 145, 139, 154 | 430 to 490 | 0.31 | |
| after | 148, 149, 141, 167, 183, 164 | 475 to 514 | 0.32 | 0.25 |
| A warm task, before | 32 to 57 | 310 to 367 | 0.13 | |
| after | 43 to 57 | 342 to 400 | 0.13 | 0.12 |

**Both aims are missed, and nothing here has moved them.** A first task waits for about 1,600 of the kernel's lookups and opens, and a warm one for 260 opens. No server takes part in most of those.
On four busy cores the same task took 75 to 84 ms, and then 15 to 23. So we take about half of the time to be the waking of an idle core for each answer.
The kernel cannot be told names unasked, and it drops opens only for a whole connection ([the roofline](roofline-of-reads.md)).

## What is left

**The aim of 12 calls in 7 round trips is missed: without the `fstat` it is 16 in 9.** With one meta it is 10 calls.

| Round trips | Calls | What bounds them |
|--:|--:|---|
| 1 | 3 | The paths. The mount is asked nothing before the kernel has had an answer about its top, so no pin can be sought beside this. |
| 1 | 2 | The pin, and the note. One call could carry both. |
| 2 | 6 | The kernel judges permissions before an open and a rename, so the mount must first hear from a majority of each shard on the way. |
| 4 | 4 | The create, the bytes, their commit and the rename, and the word of the last close |
| 1 | 1 | The end, since a rollback after the last save must fail the task too |

One meta could pass a check on to the others, which makes it 10 calls. But the metas would do more work than now, and a mount at home would wait longer, so it was not built.

- **A take's task** still makes 27 round trips of its own. Each opens a directory or a file, or asks about one. Only a command that has the mount do all of it would need fewer, and that would repeat the kernel's checks.
- A second reader (a model) has read the first change, and ran 924 tasks of the version with nine round trips beside a mount that kept swapping their directories. None saw an older state than it was promised.
