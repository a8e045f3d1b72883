# `accept-recovery` gave up files that stores which were out could have saved

**State** Fixed.

**Found by** An independent tester of the stores' fixes (a model).

**Seen** A recovery [forgot stripes](bug-forgotten-stripe-and-lost-store.md) of 4+2. One disk was lost, and two stores were out. The recovery was accepted, and 3 or 4 files of 120 stayed lost after both had returned.

**Cause** A version that could not be decoded counted as lost once the absent stores were out.

**Fix** It counts so only once they have been removed. Until then `accept-recovery` refuses.

**Test** `TestARecoveryIsNotAcceptedWhileStoresThatAreOutHaveItsPieces` in `internal/lab/sim`, which fails without the fix.

**Cost** In that case, an operator must give the lost data up and remove the dead stores first.
