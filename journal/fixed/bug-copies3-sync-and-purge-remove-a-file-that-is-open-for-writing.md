# A file that sync or purge had removed still took the writes of a program that had it open

**State** Fixed.

**Found by** An independent tester of the changes to `sync` (a model).

**Seen** A program had opened a file and had not written yet. The command removed it, and the program's later `write` and `fsync` succeeded. The bytes were nowhere.

**Cause** A shard hears of a writer only at its first change.

**Fix** A removal that expects certain contents, and takes the last name, voids the file's handles, as a rollback does. The first write gives ESTALE.
To tell the shard of every open for writing would add a commit to each.

**Cost** The writer is told, and the command does not stop. Below level 5 the write still succeeds, as after `rm`.

**Test** `TestAFileThatWasRemovedAsUnchangedTakesNoLaterWrite`.
