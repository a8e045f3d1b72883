# `take wait` sends dailies to a frame that has since been requeued or copied in

**State** Fixed.

**Seen** `take wait` named a snapshot that had the black frame, after its requeue had succeeded.

**Found by** An independent tester who played a studio (a model).

**Cause** Nothing compared the snapshot with the live take.

**Fix** `wait` exits with 1 and `status` names no snapshot if an accepted frame has other bytes there. The message says to delete it. Replacing it unasked would lose its frames, and stop the comps that read it.

**Cost** Both list the take's files twice more, and read those that were accepted again.

**Test** `TestCases/dailies`, in `internal/lab/e2e/takes`.
