# A whole take is mixed if a crashed task is retried in a new frame directory

**State** Open.

**Found by** An independent tester of the check's fixes (a model).

**Seen** Finished shots were refused after the last task's directory had been put aside with a cut frame, or removed with only a log or an empty frame. The last release calls them safe.

**Cause** [The count of a directory's removals](bug-mixed-take-in-new-directories.md) takes in any that is put aside, or that held any file. It is judged apart from the files' counts.

**Fix** None was tried. A shard does not know which names are frames. We keep the count, since without it half a take is safe.

**Test** internal/lab/e2e/reproducers/testdata/retried-frame-directory-mixes-a-whole-take/run, which is marked.
