# A repeated rollback puts old copies where later saves were

**State** Fixed.

**Found by** An independent tester of the recovery's fixes (a model).

**Seen** A rollback brought a subdirectory back as a copy on one crew, in a shot on the other, and somebody saved in it. The shot's crew went back to before the rollback. The save is now only in `/lost+found.ERA`, and its path gives the old contents. ced2b657 does so too.

**Cause** The mend moves the nameless copy to `/lost+found.ERA` before the repeat, which compares only its target, and so makes a second copy.

**Fix** After the repeat, each copy that has lost its name takes the place of its twin (`internal/meta/timeline/mend/kept_copies.go`). What it had on the other crew comes out of that twin, at any depth. No new record is needed, since a copy's tag gives its original's.

We first had the repeat set the target aside if it found a changed copy. That took the shot's path away and still left the save where it was, so it was undone.

The right disks would then have had the shot set aside, since the crews' parts are of different tries. That no longer ties them, as long as each name between them is there.

**Test** `TestASaveInACopyThatHasLostItsNameKeepsItsPath` and `TestSavesKeepTheirPathsAtEveryDepthOfARepeatedRollback` in `internal/lab/sim`, which failed without the fix.
`TestARecoveryRepeatsAHalfDoneRollback` caught our first version setting aside the kept top of a rollback by name. It also demanded this bug, a later save in lost+found, and now demands that save at its path.

**Cost** The recovery reads all names again for each level at which the crews alternate. A twin that is a directory stays in `/lost+found.ERA`, with `replaced` in its name.
An inode from a release that drew no tags cannot be matched, so its copy stays in `/lost+found.ERA`.
