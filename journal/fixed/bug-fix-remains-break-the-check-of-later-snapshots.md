# While a shot had remains, no later snapshot of it could be checked

**State** Fixed.

**Found by** An independent tester of the recovery's fixes (a model).

**Seen** `snapshot frames` and `create --when-complete` gave EIO for whole snapshots. It came with [the keeping of remains](bug-recovery-deletes-what-is-left-of-snapshots.md).

**Cause** The check reads earlier snapshots, and failed on any EIO there.

**Fix** What is lost of remains counts as a deleted snapshot does, and the rest is evidence. The console does not take remains for a shot's newest snapshot.

**Test** `TestTheLostPartOfRemainsIsNoEvidence` in `internal/snapshot/frames`, which failed without the fix.

**Cost** None.
