# A task passes off an older take's frame as its own

**State** Fixed.

**Seen** If one command skipped the frames that existed and then converted each in place, a take was safe with an older take's pictures in it.

**Found by** An [independent check](../check-of-takes-and-verdicts.md) (a model).

**Cause** Only a named step [was held to its take's files](../takes.md#where-this-differs-from-the-prototype). The first could read an old frame, since a renderer may look into that before it overwrites it. The mount sees the same calls in both cases.

**Fix** Every task is held to its take's files. For the first step, an old frame of a declared output is no reason to fail: its open for reading gives ENOENT, as in a first take.
So a renderer that looks first goes on, and one that skips and converts delivers nothing, and is told to remove the old frames. A patch of one byte does not make a frame the task's.

| Other option | Why not |
|---|---|
| Fail the task that reads an old frame, and let its retry find it gone | Each task of a renderer that looks first would run twice. |
| Remove the old frames at the task's start | That loses a frame which no snapshot has, if the task then fails. |
| Hide their names too | Creating, renaming onto and listing a hidden name would each need a rule, for a directory that the task shares with others. |
| Guard only the frames' own names | `mv frame tmp; convert tmp frame` would pass. |

**Wrong guess** We first took a file's name from the first that the kernel had been given. That could be one in an earlier task's view, from before a rename. Names in other tasks' views no longer count.

**Found later** Under a wider `--live` directory, a task could rename or link an old frame to a scratch directory, and read it there. [A check](../check-of-the-last-fixes.md) saw that accepted.
A task now remembers what it has taken out of the outputs' directories, up to 4,096 inodes, and then gets EXDEV. To give EXDEV at once would have refused the jobs that put old frames aside.
What a person or another task has put there is an input under `--live`, like any other.

**Cost** A writer that opens an old frame for reading and writing, without truncating it, fails until that frame is removed. So does a task that reads a scene or a log which others have left in the outputs' directories.
A program that cannot read the old frame, writes a black one and succeeds is still believed, like any task that succeeds with wrong pixels.

**Test** `TestATaskCannotPassOffAnOlderTakesFrame`.
