# A drain never ended if its spare had once been given a dead meta's seat, and lost it

**State** Fixed.

**Seen** The heir of a dead node was cut off until the seat had gone to another. It returned as a spare, and the next `metas remove` waited for its copy until the test gave up.

**Cause** It came with [the heir's wait for the timeline's word](bug-raft-drain-drops-second-copy.md). The heir asked the dead node until its host was reopened. One that never sat down
is not reopened when it loses the seat, so it went on asking, and copied nothing else.

**Fix** It asks only while the roster gives it that seat.

**Test** `TestAnHeirThatLosesItsSeatIsASpareAgain` in `internal/lab/sim/drain_test.go`; it fails without the fix.

**Cost** None known.

**Attack** A second reader read what happens if the seat is lost, or changed for another, in the middle of a copy, and found no fault. What is left of the copy is removed, or checked piece by piece
in the last pass, and an inherited identity counts only for its own tenure. The test passes; no other was written.
