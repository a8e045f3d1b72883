# A `sync` of half a second take onto the first makes it safe

**State** Fixed.

**Found by** An independent tester of [the check's new rule](../accounting-for-every-file.md) (a model).

**Seen** It came with the carrying of counts.

**Cause** Each copy got its original's count, which erased the rewrite that the copy itself had made.

**Fix** No count is lowered. So after a rollback at the source, a copy without snapshots can be called mixed, as before.
That alone called a copy mixed, now and then, after a whole new take: it kept its unequal counts, and the verdict hung on the order of copying. If one run has written all of a sequence, its counts now rise until they differ only as the originals' do.

**Test** frame-history.sh in internal/lab/e2e/mounts. The original reproducer passes.
