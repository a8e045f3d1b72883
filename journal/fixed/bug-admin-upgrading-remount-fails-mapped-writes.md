# The upgrade's `remount` failed a mapping whose page another mount had written

**State** Fixed.

**Found by** Independent testers of the operator's tools and of the mount's fixes (both models).

**Seen** A mount of ced2b657 had a dirty mapped page, of which another mount had saved other bytes. After `remount` to this release, `msync` gave EIO and the mapped write was gone. Going back to ced2b657 did the same at the next change elsewhere. It came with [pages under the lease](../mapped-pages-under-the-lease.md).

**Cause** ced2b657 keeps pages without the lease, and merges them by copies of their originals. The new program threw those copies away, and had none to give back.

**Fix** An inherited page keeps its copy, and is merged as before, until it is read again or saved whole. A rehearsal now tells its version, and for version 1 the mount reclaims all pages first, so none needs a copy.

**Test** `TestAPageFromAnEarlierReleaseIsMergedUntilItIsReadAgain` and `TestAFreezeEndsNoLeaseWhosePagesAreStillLent`. Both reproducers say "right".

**Cost** A merge of an inherited page has [the old release's flaw](bug-limit-mapped-write-is-merged-away.md). Going back drops the pages of files that are open with `O_RDWR`, and may need another try beside a busy mapper.
