# A writer whose death the mount does not see leaves a finished file

**State** Open.

**Found by** The developer who mended [the other ways](bug-fix-killed-writer-is-finished.md) (a model).

**Seen** A process mapped a cache, closed it, filled half and was killed. With `--trust` the shot was safe. By reading, so it is after `crash | cat >FILE`, and for a writer outside the mount's pid namespace. A format that can be checked still shows a cut.

**Cause** The mount learns of a death from the FLUSH of the dying process. The end of a mapping sends only a RELEASE, which names no process and may come after the parent has reaped it. A pipe's writer never touches the file.

**Fix** None yet, and none was tried. A pidfd keeps the exit status only from Linux 6.15.

**Test** `TestAWriterThatDiesWithOnlyAMappingLeavesItsFileUnfinished` in internal/lab/e2e/mounts, which is marked.
