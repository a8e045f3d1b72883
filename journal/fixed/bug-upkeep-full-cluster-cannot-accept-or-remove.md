# A full cluster with a dead store could not accept its recovery

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** `accept-recovery` wanted the store removed, and `stores remove` wanted the room that only accepting frees. ced2b657 accepted.

**Cause** [An earlier fix](bug-operator-accept-passes-while-parity-is-down.md) made the acceptance wait until a dead store had gone.

**Fix** Until a recovery is accepted, the removal of a dead store needs no room to begin. If a store is full, the acceptance waits only for that beginning.

**Test** `TestADeadStoreNeedsRoomOnlyForWhatItStillHas` has the first half. The tester's script, in `internal/lab/e2e/reproducers/testdata/fixed`, has both and is run by hand.

**Cost** On such a cluster, a store that was being drained alive, and is down at the acceptance, is not waited for either.

**Its tester** found that the first fix passed over draining stores on a cluster with room too. It no longer does.
