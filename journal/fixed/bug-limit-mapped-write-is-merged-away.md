# A mapped write that msync had confirmed was partly lost

**State** Fixed.

**Kind** Lost data.

**Found by** An independent tester of the known limits (a model). The documents had admitted it.

**Seen** Mount A mapped `node=AAAA frame=1`. Mount B saved `node=BBBB frame=2`. A then wrote `node=AAAA frame=3` to its mapping, and `msync` succeeded. The file had `node=BBBB frame=3`.

**Cause** The write-back saved only the bytes that differed from the page as it was read.

**Fix** Such pages are [lent under the write lease](../mapped-pages-under-the-lease.md), and are written back and dropped before another mount gets that. A page that has been without the lease, and that both have changed, gives EIO. Nothing is merged.

**Test** `TestAMappedWriteReplacesAnotherMountsRecordWhole`, `TestAPageThatIsReadBesideAnUnreachableWriterIsNotMerged` and `TestMappedPagesHaveTheirLeaseAfterARemount`. All fail without the fix.
Two tests pinned the merge. One now wants EIO where a fake file changes under a page (`TestAWriteBackUndoesNoOtherChange`). The other wanted EIO beyond 256 MiB of pages, and now wants both mounts' bytes ("a large mapping shares its pages too").

**Cost** See the decision's file. A record that was damaged earlier cannot be found: it looks like any other write.
