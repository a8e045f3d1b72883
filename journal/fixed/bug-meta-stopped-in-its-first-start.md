# A meta that lost power during its first start never started again

**State** Fixed.

**Seen** In a sweep of power cuts through a drain, the node exited with "list /data/raft/log: no such file or directory".

**Cause** A first start, or the first as a spare, writes the mark file before it makes the log. `proveSynced` allowed for the missing log, and then returned that error all the same.

**Fix** It returns no stale error.

**Test** `TestAMarkWithoutALogDoesNotStopAStart` in `internal/meta/replica/stamp_test.go`; it fails without the fix.

**Cost** None known.

**Attack** `TestAPowerCutAtAnyStepOfAHandOverLosesNothing`, which found it, passes. A second reader read the fix, reran that test, and found no fault.
