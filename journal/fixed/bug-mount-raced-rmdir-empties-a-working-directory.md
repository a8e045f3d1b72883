# After a raced `rmdir`, a working directory that is full of frames lists as empty

**State** Fixed.

**Found by** An independent tester of the mount (a model), at ebf2288e.

**Seen** During an `rmdir`, another mount swapped the directory for an empty one. Programs that worked in the first one then listed nothing, and got ENOENT for each new file. A rename onto the name did the same.

**Cause** The shard removed whatever had the name by then. The kernel marked as dead the directory that its lookup had found.

**Fix** The mount tells the shard what the calling thread's lookup has found, and [the shard refuses anything else](../expected-inodes.md). The kernel then starts again. A raced `unlink` no longer tells the watchers of the wrong file that it has gone, either.

**Cost** A second race in one call can give ESTALE. Until the cluster is at level 5 the race is only narrower.

**Test** `TestAChangeOfADirectoryThatIsSwappedMeanwhileSparesItsUsers`, `TestARemovalOfAFileThatIsSwappedMeanwhileSparesItsWatchers` and `TestRandomRacesOfNamesAndWrites`. All fail on ebf2288e.
