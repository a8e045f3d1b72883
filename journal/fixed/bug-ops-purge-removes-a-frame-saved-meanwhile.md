# A purge removed up to half of the frames that were saved during it

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** 2 of 20, 11 of 30 and 14 of 30 saves were removed, each time with the status 0.

**Cause** That of [the other report](bug-core-purge-removes-a-frame-saved-meanwhile.md) of this bug.

**Fix** The same. The reproducer now keeps 30 of 30.

**Cost** The same.

**Test** `TestNothingGoesThatChangesAfterItWasExamined`.
