# sync and purge remove a file that a program has opened for writing, and has yet to write

**State** Partly fixed.

**Known issue** Hang or false error, by plain use: `sync` and `purge` remove or replace a file that a program has opened and has not written yet. Its writes then give ESTALE. Until an upgrade to level 5 is finished they succeed, and are lost, as after `rm`.

**Found by** An independent tester of the changes to `sync` (a model).

**Seen** A program had opened a file and had not written yet. The command removed it, and the program's later `write` and `fsync` succeeded. The bytes were nowhere.

**Cause** A shard hears of a writer only at its first change.

**Fix** A removal that expects certain contents, and takes the last name, voids the file's handles, as a rollback does. The first write gives ESTALE.
To tell the shard of every open for writing would add a commit to each.

**Cost** The writer is told, and the command does not stop. Below level 5 the write still succeeds, as after `rm`.

**What is left** The file should be left alone. A removed file is promised to stay usable for whoever has it open, and this one can only be read.

**Test** `TestAFileThatWasRemovedAsUnchangedTakesNoLaterWrite`. `TestAPurgeLeavesAFileThatIsOpenForWriting` is expected to fail.
