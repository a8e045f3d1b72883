# One lost file made a mount list nothing of its directory in remains

**State** Fixed.

**Found by** An independent tester of the recovery's fixes (a model).

**Seen** `find` did not get to the subdirectory that the other crew had kept.

**Cause** A mount lists with attributes, and one file's EIO failed the page.

**Fix** Such a file is listed without attributes, or [not at all](bug-fix-remains-serve-another-files-bytes.md). `cp -r` and `sync` still stop at a lost directory, with its error.

**Test** `TestRemainsGiveNoFileUnderANameThatIsLost` in `internal/lab/sim`, which failed without the fix.

**Cost** None.
