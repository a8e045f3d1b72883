# Crossed copies on mounts in containers put parts of writes into snapshots

**State** Fixed.

**Found by** An independent tester of the fixes of mappings (a model).

**Seen** With no fault, in 3 runs of 3. Three mounts that cannot trace their callers each overwrote 8 MiB of the next one's file, from a mapping of their own. Snapshots held 0.5 to 5.7 MB of a `pwrite` (S5). The live files were right, and so was the last release.

**Cause** A commit cuts an untraced overwrite after a stall of 3 s. Here the stall is the source's wait for [its lease](../mapped-pages-under-the-lease.md).

**What failed** Starting the 3 s again whenever the client finds itself in [a ring](bug-fix-crossed-copies-from-mappings-deadlock.md). Both runs still had a cut, after 0.5 or 1 MB, so that was taken out.
By reading, one mount can also wait for itself: the fill waits for the release of the source's lease, whose commit waits for the write.

**Fix** A copy [takes its source's lease before its first piece](../no-page-without-the-lease.md#rings-of-copies), so the source no longer stalls it. Other stalls of an untraced write are [a limit](../bug-mount-write-cut-in-half.md).

**Cost** An untraced write of 508 KiB or more takes the leases of all files that are mapped for writing on its mount.

**Test** Its reproducer, in `internal/lab/e2e/reproducers/testdata/fixed`, says "right".
