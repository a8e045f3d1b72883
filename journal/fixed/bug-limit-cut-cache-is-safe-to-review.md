# A cache whose writer was killed after 4 KiB is safe to review

**State** Fixed. [Accounting for every file](../accounting-for-every-file.md) has the rule behind the fix.

**Found by** An independent tester of the documented limits (a model).

**Seen** The last of three `.obj.gz` frames was cut. `snapshot frames` printed "complete (contents not checked)" and "Safe to review". The documents admitted it.

**Cause** `CheckCache` passed every format but OpenVDB. And the kernel closes the files of a killed process, so they counted as finished.

**Fix** A cache that no check covers is unchecked, unless `--trust` names it. Nor is a streamed or newer OpenVDB passed. If the FLUSH of a file comes from the death by a signal of its last writer, the mount marks it as abandoned before it lets go of it. `caller.IsDying` was the wrong test: it is also true for the other threads of a process that exits, and its read of `stat` waits for a process that is in an exec. A file is spared if another node has since written it anew, as when a farm kills a hung task late. The number of pages is now a part of a TIFF's shape, since one that ends after a page is sound by itself.

**Test** `TestEveryPictureIsAccountedFor`, `TestTheNumberOfPagesIsAPartOfTheShape`, and killed-writer.sh in internal/lab/e2e/mounts. The original reproducer passes.

**Cost** Shots with `.abc`, `.bgeo.sc`, `.usd` and the like need `--trust` or an ignore pattern. Each close by a file's writer reads one file in procfs. A `sync` to another kind of file system reports a killed writer's file as unfinished, unless it is a log, a movie or the like. A mount that cannot see its callers does not see the death, which matters only under `--trust`.
