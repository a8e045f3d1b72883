# After a second loss, a directory that had been moved out of a rollback was served half done

**State** Fixed.

**Kind** Wrong answers.

**Seen** In the simulation with three crews, in an attack on [the tracing of such moves](bug-moved-out-of-a-torn-rollback.md). One crew went back to before a rollback, and after that recovery another did. `/final` had one good frame and one bad, without a word.

**Cause** There were two. If the first recovery repeated the rollback, the shards dropped its trace, and without that the trace of the departure was ignored. If the first loss took the timeline's crew and left the rollback whole,
the timeline no longer had its mark, so a later move left no trace.

**Fix** The traces of a departure stand in for those of its restore. The end of a recovery marks the top of each restore in the lost time again, and each directory that has left one.

**Test** `TestASecondLossSetsAsideWhatWasMovedOutOfARepeatedRollback` and `TestASecondLossSetsAsideWhatWasMovedOutOfARollbackThatTheTimelineForgot` in `internal/lab/sim/second_loss_test.go`, which failed without the fix.

**Cost** One more inode number in each trace.

**Attack** A second reader read the marks, the traces and their judgement, and found no fault. Both tests failed with the fix taken out. No further sequence of two losses was run.
