# A recovery served half of the first of two rollbacks, in a directory that had been moved out after both

**State** Fixed.

**Kind** Wrong answers.

**Seen** In the simulation with three crews. A show was rolled back twice, and a shot that lay on one crew was then moved to `/final`. That crew went back to disks from the middle of the first rollback. `/final` was served under its name.

**Cause** [A directory that is moved out](bug-moved-out-of-a-torn-rollback.md) is traced only for the latest restore. If all its shards had lost that, it was taken for whole unless they had gone back by different amounts. One shard cannot differ from itself, but can have half of an earlier rollback.

**Fix** It is also set aside if one of its shards went back into the middle of any rollback (`wentBackIntoARollback` in `internal/meta/timeline/torn_moved_out.go`).

**Test** `TestARecoverySetsAsideWhatWasMovedOutOfARollbackThatItsOnlyCrewWentBackInto` in `internal/lab/sim/moved_rollback_test.go`, which fails without the fix. Its control goes back to before both, and keeps its name.

**Cost** Nothing says which rollbacks a directory was in before the latest. So it is renamed needlessly if its shard lost that one, and went back into the middle of an unrelated one. Nothing is deleted.

**Attack** A second reader found [the same harm by two other routes](bug-moved-out-copy-is-half-made.md), which are fixed: the crew goes back into a clone, or into a rollback that is still making its copies.
