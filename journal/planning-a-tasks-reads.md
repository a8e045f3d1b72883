# What a task may read of its outputs

## The problem

A task told its mount the digests of its own files' last names, and the ids of the takes that it fixes, in the one message that began it. That failed in three ways: beyond 500 files, with a directory for each frame,
and for the frames that another task of the fix was to replace.

## The plan

The task now sends, in as many messages as it takes, its frames and each take's ranges and patterns. The mount finds a file's path from the shot, and the newest of those takes that declares it.
The file can be read if it is that take's, or was accepted by hand for that take. Only a frame that the task's own take has yet to deliver is absent. Any other fails the task.

To send only the fix's range would have mended the three cases, but not a fix of a fix, which would read the first take's frame where the second had yet to replace it.
A command of level 4 sends no plan. Its task may read no frame of another take, and fails if a fix tries: to keep the old rule for it would have kept the wrong answers. So it is for a new command on a mount of level 4.

A task of one frame took 52 and 56 ms before and 50 and 52 after, in a take of 100 frames. With 50,000 frames in as many runs, which is the worst kind, it took 343 and 372 ms before, and 411 and 427 after.

## A step that is run again

| Option | Why not |
|---|---|
| Fail the task at the read | A retry that checks its earlier frames and keeps them is the usual kind. |
| Make the frame absent | A program that reads an error as black would deliver that. |
| Compare the files at the task's end | The writes would have good stamps, so a process that serves many tasks could accept them first. |
| **Fail it when it writes a frame that it has read so** | Chosen. |

A file that is renamed into place has its stamp already, so that rename is refused. `mv frame old; denoise old frame` is common, so the mount remembers which frame an inode was.
The order does not matter: the shell opens `>frame` before the program reads. What the task writes after that read is spoilt, so nobody can accept it.
The result of the step that accepts a file counts as every step's own. Of three steps in place, the first two can still be requeued together unnoticed, if the third has not written yet. To see that, a stamp would have to list all its steps.
It cannot tell a step that works in place from one that only looks before it overwrites.
