# A founder that waited on an empty disk exited after the upgrade

**State** Fixed.

**Found by** An independent tester of the crews' fixes (a model). [Crews of five](../limits/bug-raft-one-dead-one-restarted-waits.md) had brought it about.

**Cause** Its disk had the former default of three seats, which was held against today's five.

**Fix** A disk that has no cluster yet takes the size that it is started with.

**Test** `TestUpNamesAnEmptyFirstCrewOfTheFormerDefaultSize` in `internal/lab/e2e`, which fails without the fix.

**Cost** None.
