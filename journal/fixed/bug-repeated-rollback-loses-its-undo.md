# A repeated rollback named an undo that undid nothing

**State** Fixed.

**Kind** Wrong answers.

**Seen** The console lost the reply to a rollback, and its user pressed the button again. The second rollback took a snapshot of the tree that the first had already restored, and named that as the undo.
It also took back whatever had been saved in between. The same happened at the command line after a mount had died.

**Cause** A ticket makes a request safe to repeat only within one call of one session.

**Fix** The caller chooses an id, and the timeline keeps a record under it (`internal/meta/timeline/restore_ids.go`). The command that would begin a restore looks there first, so two attempts cannot both begin.
The client's own checks may fail because the first attempt succeeded, as when a clone's name is taken. It then asks for the record before it reports the error.

| Option | Why not |
|---|---|
| Put the id in the undo snapshot's name | Clones have none, and it may be deleted. |
| Put it in the ring of 4,096 receipts | A late repeat would be made again, in silence. An id could carry a position by which to notice that, but then a script could not choose its own. |
| Make the path and the snapshot part of the key | If another directory or snapshot has taken the name meanwhile, the repeat rolls that back. With the id alone as the key, that is an error. |
| Remember refusals too | They have changed nothing, and a user who has removed the obstacle wants the same command to work. |

**Test** `internal/lab/sim/restore_ids_test.go`, `rollback-ids.sh` in `internal/lab/e2e/mounts`, and `TestARollbackWhoseMountDiesSaysHowToRepeatIt` in `internal/lab/e2e`.

**Cost** One record for each rollback or clone that succeeded under an id, for good. It has a path and two snapshots, which is usually a few hundred bytes, and a cluster can make about 14 million.

**After a forced recovery** A timeline that went back to before a restore had lost its record, and a repeat made it again. The shards' traces have the id, and so does that of a recovery's repeat.
From level 3 on, the recovery gives each such id a record without an outcome, so a repeat gets `ErrOutcomeLost` (`relearnID`). `TestAnIDThatTheTimelineHasLostIsNotUsedAgain` failed without that.
If every crew goes back to before the restore, the id is free again. So is all that the restore did, so it still takes effect once.
One gap is left: the shards drop the trace of a restore that was set aside, so its id is lost if the timeline goes back to before it a second time. Its old path gives ENOENT until somebody renames it back.
