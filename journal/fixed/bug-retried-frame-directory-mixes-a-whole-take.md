# A whole take is mixed if a crashed task is retried in a new frame directory

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** Finished shots were refused after the last task's directory had been put aside with a cut frame, or removed with only a log or an empty frame. The last release calls them safe.

**Cause** [The count of a directory's removals](bug-mixed-take-in-new-directories.md) takes in any that is put aside, or that held any file. It is judged apart from the files' counts.

**At level 3** No fix was tried. A shard does not know which names are frames. We keep the count, since without it half a take is safe.

**What failed** Not counting logs, giving a directory that is put aside the size of its largest frame, and passing a take in which each frame is the next after a snapshot's.
That mended these cases, but its tester (a model) found four ways to have half a second take called safe, so it was undone: a crashed retake, a retry that leaves only a log, old frames kept under other names, and a snapshot with a cut frame.
Their variants without that change have their own files: [crashed tasks](bug-crashed-tasks-hide-half-a-take.md) and [renamed frames](bug-renamed-frames-hide-half-a-take.md).

**Fix** [The verdict no longer guesses](../verdict-without-guesses.md). A directory dates the newest finished file that its name has had, so the second take passes with `--since`, and so does the retry of a killed task.
A cut frame that was closed is reported as written again. So is a frame whose directory was removed with a finished log, since a shard does not know which names are frames.

**Test** crashed-takes.sh and frame-successors.sh in internal/lab/e2e/mounts.
