# A recovery served half of a rollback in a directory that had been moved out of the target

**State** Fixed.

**Kind** Wrong answers.

**Seen** In the simulation with three crews, in an attack on [the renaming of half-done rollbacks](bug-raft-half-done-rollback-is-served.md). A show was rolled back, and one of its shots then moved to `/final`. A crew went back to before both.
The recovery repeated the rollback, and `/final` had one good frame and one bad, without a word. The same happened to a directory that left a clone, and to the result of a rollback by name that was renamed.

**Cause** A repeat and the renaming reach only what is at the target when the recovery runs.

**Fix** The timeline marks the top of each restore. A directory that is moved out from under a mark takes it along, and leaves a trace of its own at the shards (`internal/meta/timeline/torn_moved_out.go`).
A recovery renames it `NAME.half-done-ERA` if its shards have some of the restore and not all, unless a repeat has made it whole. Only the latest restore is traced, so it is also renamed if its shards have all lost that, but went back by different amounts. The result of a rollback by name is found by its inode, as that of a clone is.

**Test** `TestARecoverySetsAsideWhatWasMovedOutOfAHalfDoneRestore` in `internal/lab/sim/moved_rollback_test.go`, which fails without the fix, as does the one with two rollbacks. `TestARecoveryLeavesAloneWhatWasMovedOutWhole` covers the other side.

**Cost** Such a move makes one more event, and a trace that every shard keeps until the directory is removed. Each move of a directory to another parent reads the ancestors once more. Wire 5.

**Attack** A second reader broke it in three ways, which are fixed: [a second loss missed the directory](bug-second-loss-misses-what-was-moved-out.md), or [renamed one that was whole](bug-second-loss-takes-a-whole-rollback-for-torn.md),
and [the traces grew without bound](bug-departures-fill-the-shards.md). By reading, the added event shifts nothing: it comes before the decision takes any position, and every shard fetches every event. A directory that the decision makes is skipped.
An exchange has a test now. `TestRestores`, `TestModel` and `TestGrowth` passed on 300 new seeds each. A third reader broke it with [a single shard that goes back into the middle of an earlier rollback](bug-moved-out-of-an-earlier-torn-rollback.md), which is fixed.
