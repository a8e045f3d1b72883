# Takes: recording that a shot is whole

## The problem

A snapshot with half a sequence is a studio's first fear, and the verdict on frames guessed at it from counters and times.
Under Flamenco and Blender it called two looks in one sequence safe, and twelve frames that lacked their texture.

A prototype with real stamps and real, really killed tasks compared the rules. It played 342 shots, with invented and harsh rates: 12% of the tasks killed, 3% requeued and 1% duplicated.

| Rule | Refused, of 596 good jobs | Passed, of 688 bad states |
|---|--:|--:|
| The guesses | 243 | 32 |
| The guesses, with `--since` | 243 | 23 |
| `--since --mixed` | 0 | 44 |
| Nothing written twice | 515 | 7 |
| Each file's writer succeeded | 54 | 27 |
| **Each file was accepted by a task that succeeded** | **22** | **0** |

The writer's exit is the wrong fact. A retry that skips frames makes good frames come from killed tasks, and a killed task also leaves whole checkpoints.
The 22 had a frame rewritten by a killed duplicate, and a requeue mends those.

## What is stored, and what else was considered

| Fact | Where | Not chosen |
|---|---|---|
| The declaration | A file in `SHOT/.takes` | A table in the timeline. Snapshots, rollbacks, clones, backups and copies would each have needed code for it. A file needs none. |
| Who wrote a file | In the inode, by the change's own commit | An attribute that `pin` sets afterwards: a killed task sets none, and an overwrite would not clear it. |
| The acceptance | In the inode, against the generation that was checked | A list beside the declaration: 300,000 entries under one lease, which a rollback of one frame would outdate. |
| The inputs | Pins that the timeline keeps for the take | Named snapshots, which a render credential can take but neither hold nor delete. |

A stamp takes 25 bytes and the host's name, or 48 with a take. An acceptance takes about 20.

## Where this differs from the prototype

- **The client works the stamp out, and the shard only stores it.** The prototype had a flag "several takes" that only an empty file lost. So a writer that overwrites in place without truncating
  could never deliver a second take, however often it was requeued. The stamp now has one range of bytes for which the take does not answer, and each edit at either end shortens it. Only the client sees
  the edits. A writer that fills a file from the middle outwards is still refused.
- **The stamp has the step.** Without it, a requeued render could put the noisy beauty back between the denoiser's write and its acceptance. The price is that a step which only renames or checks cannot accept.
- **A step may read only its take's files.** A denoiser that found another take's frame, or a hand-copied one, would have passed that off as its own. The mount sees the stamp at the open, and fails the task.
  At first we exempted the first step, since a renderer may look into an old frame before it overwrites that. It now [cannot open one](fixed/bug-task-passes-off-an-older-takes-frame.md).
- **A task vouches only for what it wrote, or found at its start.** Otherwise it accepted the whole checkpoint of a duplicate that was killed a moment later. Two runs that write one file in turns spoil it too, also if one [only empties it](fixed/bug-core2-take-accepts-a-frame-emptied-under-its-writer.md), or [overwrites a part](fixed/bug-core2-take-accepts-a-png-spliced-from-two-runs.md).
- **The acceptance has a digest of the picture's shape.** So `take status` compares the frames without reading any.
- **The mount decides whether a refused path exists.** The prototype looked afterwards at the eight paths that `pin` prints, so a search through nine absent ones hid the texture. And the writes must be stamped
  from the refusal on, or a retry that skips frames accepts them.
- **Paths are kept from the shot,** since machines differ in their mount points. Links on the way to an input are kept with their targets, since `software/current` is switched in the middle of jobs.
- **There are no labels for versions.** A version that is given up is cancelled.

## Wrong guesses

- At first a file that was open could not be accepted. A worker that hangs with a frame open then kept every retry from succeeding. A later write clears the acceptance anyway, so an open file now counts
  if the task itself wrote it last and has left no process behind.
- `take status` said "being written" of frames that had been closed on another mount a moment before, and so hid the real fault. The origin now comes first.
- `sync` skips a file by its size and time. That is not enough to give it an acceptance, so a skipped file whose stamp differs is compared byte by byte.

## The last task

No task knows that it is the last. Listing 300,000 files after each of 2,500 tasks would cost more than the saves. So a task looks at the last frame, then at 32 random files, then at the first output,
and only then at the rest. If those are all accepted it takes a draft, judges that, and names it. Each task accepts before it looks, so of two that end together at least one sees all.

## Rollbacks

A task between two saves loses nothing by a rollback, and went on to write over the restored frames. The timeline already marks the directory of each restore, so the mount asks it: at the task's start and end, every 5 s,
and when a live directory's record shows a new rollback. Asking before each save would have cost every save a round trip. The same calls let the leader name the tasks, from memory alone.
At first every such task failed, but the fault tests expect one that only reads to end well, and it has lost nothing. So a plain task is barred, and fails only if it has written or tries to.
A rollback of something below a live directory fails no task that has lost nothing, or one `--live /farm` would fail at every rollback in the studio.

## Licence daemons

A task could wait for as long as a leftover has a file open for writing, but a daemon inherits the task's log. It could tell daemons by `setsid`, but that is a guess. So the wait has a plain limit, the leftovers live on,
their later writes do not count for the take, and a frame that is still open fails the task.

## Measured

All of this ran on 3 cores of a machine whose load was 50 to 100, so the times are rough.

**Histories** (`internal/lab/e2e/takes`, `-seeds 20`): 335 verdicts, of which 108 were on bad states in which every frame was whole. None passed. All 41 jobs were safe after one requeue, of 42 frames in all.
The histories rename no frame in a job that skips or denoises, since that is a known gap. Within the 12 default seeds they catch four planted bugs: a write that keeps the acceptance, a refusal that spoils nothing,
inputs that each task pins anew, and a denoiser that may read anything. A fifth, which ignores the stamp's take, ran out of time.

**One save** of 256 KiB, in ms: the median of seven alternating runs, each the median of 150 saves.

| | No `pin` | `pin` | `pin --take` |
|---|--:|--:|--:|
| No trusted clock | 10.0 (8.8 to 11.8) | 12.6 (10.9 to 13.6) | 12.3 (10.5 to 13.9) |
| Read leases | 12.7 (9.5 to 79.6) | 11.0 (9.0 to 77.2) | 12.2 (10.4 to 70.7) |

The noise there is above 5%. Without leases `pin` itself then cost a quarter, for checking at each lookup that a live directory is still at its path.

**The same, one save at a time in turn** (`scripts/measure-take-cost`), which puts the machine's noise on all alike. These are medians of 1,000 saves on a default mount, in three runs.

| No `pin` | `pin --strict` | The same, as a control | `pin --take` |
|---|---|---|---|
| 6.68, 6.49, 5.89 | 6.47, 6.56, 5.62 | 6.41, 6.29, 5.57 | 6.70, 6.70, 5.84 |

A save under a take is within 3.3% of one without a task, and 4.0 to 4.4% slower than the mean of the two plain tasks. Those two differ by up to 4.3%.

**Accepting** took about 3 ms a file with one message for each, and 1.1 ms with one for 12 files of a directory.

**10,000 frames of 30 passes,** of one byte each. One pass was written, and the rest were clones of it.

| | Seconds |
|---|--:|
| `take begin` | 0.5 |
| A task of one frame: early in the job, requeued, next to last | 0.8, 0.7, 2.3 |
| The last task, with the snapshot | 27 |
| `take status`: with no frames, with all | 0.3, 17 to 18 |
| `take wait`, once the snapshot exists | 19 |
| One `take accept` of 299,910 files | 392 |

The status is bound by the listing, which also fetches each file's object map. `snapshot frames` was not timed at this size.

## Old frames that a task copies on purpose

A reader had a task copy its frame from `render/.snap`, and the take was safe with the old contents. So it was when the task appended to an old frame, renamed it and read it.
The manual had said that a task "cannot pass off older contents as its own". That was more than any take can know, since a task may as well copy from an input that holds old frames, or from outside the mount.
The promises TK1 and TK2 hold, as the task did write those bytes, and the reader agreed. The manual now says what the check is for, which is a renderer that finds an old frame in its place.

Two ways to catch the first case were rejected. Finding the caller of each open in a snapshot would cost every pinned read. Failing a task that looks into a `.snap` would fail one that takes a snapshot of its checkpoint.
