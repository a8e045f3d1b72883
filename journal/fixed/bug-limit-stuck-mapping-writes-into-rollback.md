# A mapped write from before a rollback landed in the restored file

**State** Fixed.

**Kind** Wrong answers.

**Found by** An independent tester of the known limits (a model). [An earlier fix](bug-mapping-after-a-fence-gets-ebusy.md) had left it.

**Seen** A mount was stuck after a fence. A program there mapped a file and wrote to it. Another mount rolled the shot back, and an operator reset the first. `msync` succeeded, and the restored file had changed.

**Cause** A stuck client has no session, so it gave out pages without [a mark](../mapped-writers.md). The rollback saw an unchanged file with no writer, and left it in place.

**Fix** When a client without a session gives out a page, the file's `O_RDWR` handles fail for good, like those that were open at the fence (`fenceMappersLocked`). They can still read.

| Weighed, and not built | Why not |
|---|---|
| The fault waits for a session | The program that must hear of the loss may be the one that waits. |
| Refusing `O_RDWR` while stuck | It stops readers, and misses a handle that is opened between the fence and the refused write-back that makes the mount stuck. |

**Test** `TestAMappingOfAStuckClientWritesIntoNoRollback`. It replaces a test that had only the write-back during the rollback, and wanted ESTALE for it.

**Cost** A file that is mapped through an `O_RDWR` descriptor while its mount is stuck must be opened again before it can be written, and its `close` gives EIO. Before Linux 6.6 a `read` counts as mapping it.
