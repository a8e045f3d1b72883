# Crossed copies on mounts in containers put parts of writes into snapshots

**State** Open.

**Found by** An independent tester of the fixes of mappings (a model).

**Seen** With no fault, in 3 runs of 3. Three mounts that cannot trace their callers each overwrote 8 MiB of the next one's file, from a mapping of their own. Snapshots held 0.5 to 5.7 MB of a `pwrite` (S5). The live files were right, and so was the last release.

**Cause** A commit cuts an untraced overwrite after a stall of 3 s. Here the stall is the source's wait for [its lease](mapped-pages-under-the-lease.md).

**What failed** Starting the 3 s again whenever the client finds itself in [a ring](bug-fix-crossed-copies-from-mappings-deadlock.md). Both runs still had a cut, after 0.5 or 1 MB, so that was taken out.
By reading, one mount can also wait for itself: the fill waits for the release of the source's lease, whose commit waits for the write.

**What is left to try** Doing that, and also letting such a fill take back a release that has not been sent.

**Test** Its reproducer in `internal/lab/e2e/reproducers` is expected to fail.
