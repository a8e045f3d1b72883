# `up` waited in silence on an older directory whose first crew was empty

**State** Fixed.

**Found by** An independent tester of the crews' fixes (a model). [Crews of five](../limits/bug-raft-one-dead-one-restarted-waits.md) had brought it about.

**Cause** With six metas, `up` went by today's default, and took a meta of the second crew as proof that the first had its data.

**Fix** It takes the crew's size from that meta's roster.

**Test** `TestUpNamesAnEmptyFirstCrewOfTheFormerDefaultSize` in `internal/lab/e2e`, which fails without the fix.

**Cost** None.
