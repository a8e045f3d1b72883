# `sync` could link a new file to the copy of a removed one

**State** Fixed.

**Found by** An independent tester of copies (a model), by reading.

**Seen** Only in a test. If a changing source such as ext4 gives the number of a file with hard links to another such file during the run, the new names get the old bytes, with exit code 0.

**Cause** Links were matched by device and number alone.

**Fix** The birth time must agree too. A source that has none, such as NFS 3, is still judged by the number, as `rsync -H` and `cp -a` do.

**Test** `TestANewFileWithAnOldNumberIsNoLinkOfTheOldFile`, which failed before.

**Cost** One `statx`, from the cache, for each name of a file with several.
