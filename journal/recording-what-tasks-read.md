# Recording what tasks read

## The problem

A take's dependencies were guessed from where its inputs lie, and kept as names of takes. That failed both ways. A comp stayed safe after a frame that it had read was requeued,
and two layers beside their scene outdated each other for ever. A judge that goes by the frames' bytes found 68 of 456 bad states safe, and no shot safe after a fix of one frame and its comp.

## What was chosen

The mount keeps a list for each task of a take: the takes' files that it opens, and the numbered names that it opens, misses or lists in a snapshot (`internal/mount/opened_files.go`). It judges nothing.
`realmfs pin` stores that as one small file, named for the ids that the frames' stamps already have (`internal/take/reads.go`). A verdict goes from each frame to its task's record,
compares each read with the tree, and goes on to the task that made that file (`outdated.go`).

With that, 400 histories with new seeds passed none of 4,317 bad states, and refused none of 1,683 good ones. That run was made before the testers' finds below were mended.

| Question | Options | Choice |
|---|---|---|
| Where a record lives | In the acceptance: room for a digest only, a new level, and nothing from a failed task whose frames a retry skips. In an attribute of each frame: a commit for each frame, 64 KiB at most, and no listing shows it. In a file for each task. | The file. Snapshots, rollbacks, clones, mirrors and old releases carry it unchanged. |
| A task that has read nothing | No record, which costs nothing. An empty one. | An empty one. Otherwise a half-made copy, or a killed `pin`, would pass for a task that has read nothing. |
| What stands for a file's contents | Inode and generation, which a copy or a rollback changes. A hash, which reads every byte. The stamp's take and task, with the size. | The stamp. The time of writing is added for frames that were accepted by hand, and for a process that serves many tasks. A duplicate task that leaves the same bytes therefore outdates a comp. |
| Who fails a task that reads an undelivered frame | The mount, at the open. The command, at the end. | The command. A take also stamps its logs and side files, which nobody ever accepts, and only the declarations tell those from frames. |
| A task without a record | Refusing all its frames, which fails every take of the last release. Trusting it. Holding it to all the takes' files in its inputs. | The last (`unrecorded.go`). It goes by names and clocks, and has had most of the bugs. |

## Cost

These are single runs on four cores of a machine whose load was 70 to 170, so they give only the order. Each comp task read one frame for each that it wrote.

| | Last release | Now |
|---|--:|--:|
| 100 frames: a comp of 100 tasks | 4.9 s | 5.3 s |
| `take status` of it | 47 ms | 175 to 192 ms |
| `snapshot frames` | 236 ms | 396 ms |
| The size of `.takes` | 0.6 KB | 9.3 KB, in 200 more files |
| 50,000 frames: a render of 500 tasks, which read nothing | not measured | 342 s |
| `take begin` of the comp | not measured | 1.6 s |
| The comp's 500 tasks | not measured | 419 s |
| `take status` and `take wait` of it | 2.7 s and 4.2 s | not measured |

Two runs at 50,000 frames met their time limits, the second just before the new verdict's turn. By the code, a comp's status now lists its own frames three times, its sources'
frames and the records once, and reads each record that is not empty. A record takes about 75 bytes for each file that was read.

A warm task of a take makes one more commit. Creating the empty record by `open` took three, and brought the task from 42 calls to about 46, where its test allows 48. So it is made by `mknod`,
and the task no longer lists the declarations a third time. The kernel no longer keeps the absence of a numbered name in a snapshot, so each such miss is a request to the mount.

## Wrong guesses

Testers broke the first version in 16 ways, and the second in eight. Those that were mended are `fixed/bug-takes3-*` and `fixed/bug-mends4-*`.

- I meant not to carry the list over a remount, since a task without a record is judged with caution. But caution refuses good layers, and at first it also missed undelivered ones.
- I took a missing record for a rare accident. It is the normal state of a worker that serves many tasks, and was that of every farm user who may not write in the shot.
- I dropped the reads of a fix's kept frames, to keep two fixes from outdating each other. They had to be kept, as ties between tasks and not as reads of files.
- After the command, the task's thread is still in its namespace. The search for other shots ran there and found none, and no test noticed until one needed a shot outside the task's own.
- An exception for unrecorded layers that are rendered side by side first covered retakes too. It then passed a comp whose source was submitted again while it was queued.

## What stays

- Two layers whose tasks copy the whole shot to a local disk have read each other, and outdate each other. Breaking that circle would also pass a real comp of a replaced render. The message says to narrow the inputs.
- A comp without a record is refused beside a cancelled layer's frames in its input, though the last release passed it. It may have that layer in it.
- A comp of one layer fails if its program lists a directory in which another layer is unfinished, as `oiiotool fg.#.exr` does. The last release let it run, and also passed a comp that found its layers by a wildcard and lacked one. The two make the same calls, and the wrong "safe" is worse.
- A listing counts as a miss only for shots at or above the input. To look for shots above each directory that a task lists would cost thousands of calls for a tree of software.
