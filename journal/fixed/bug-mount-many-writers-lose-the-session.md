# Thousands of first writes beside one long write() make a step that the shard refuses, and the session is lost

**State** Fixed.

**Seen** 2,500 threads made their first writes to different files while a long `write()` was between two pieces. The shard refused the step, and the
mount lost its session.

**Cause** `prepareLocked` checked for room only before it waited for the lease. The split write put off the cut, so all the waiters joined one
stretch.

**Fix** A writer that has its lease still waits while the stretch is full and its cut is put off (`Log.StepIsFull`). It does not wait for the backlog
again, and the rest of a split write never waits.

**Test** `TestACrowdOfFirstWritesMakesNoStepTooHeavy` in `client/many_writers_test.go`. It fails without the fix, and the original reproducer passes.

**Cost** Such writers wait for the long `write()` to end, as later ones did already.

**Attack** A second reader only read it, and found no fault. The new wait is for a condition that `HasRoom` already waits for, and the split write that
ends it is exempt. The test's one sleep is on the simulated clock.
