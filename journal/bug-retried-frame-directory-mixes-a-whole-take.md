# A whole take is mixed if a crashed task is retried in a new frame directory

**State** Partly fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** Finished shots were refused after the last task's directory had been put aside with a cut frame, or removed with only a log or an empty frame. The last release calls them safe.

**Cause** [The count of a directory's removals](bug-mixed-take-in-new-directories.md) took in any that was put aside, or that held any file. It was judged apart from the files' counts.

**Fix** Logs and the like no longer count for their directory. One that is put aside leaves the size of its largest frame, as a removed one does, unless any of them had a predecessor.
And a take is whole if each frame is the very next after that of an unmixed snapshot, whether it was overwritten or went with its directory. The mtime of the last contents that the directory held proves that.

**What is left** A directory that is put aside still counts as whole if it has subdirectories or files of another shard, whose sizes its own shard cannot see, if it has no frame, which may have been renamed, or in a second take. And without a snapshot of the first take, or with several passes in the directory, a removal in the second is still judged apart.

**Cost** A directory's rename reads up to 64 of its files. A small whole frame that is put aside with its directory, and comes back with the others' size, is now taken for mended, as it is if it is put aside alone or removed.

**Test** frame-successors.sh in internal/lab/e2e/mounts has each mended case beside its spoilt twins. internal/lab/e2e/reproducers/testdata/retried-frame-directory-mixes-a-whole-take/run is marked.
