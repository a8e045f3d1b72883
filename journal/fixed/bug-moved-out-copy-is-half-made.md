# A recovery served half of a cloned directory that had been moved out after a later rollback

**State** Fixed.

**Kind** Wrong answers.

**Seen** In the simulation with three crews. A show was cloned, the clone was rolled back, and a shot in it that lay on one crew was moved to `/final`. That crew went back to disks from the middle of the clone.
`/final` was served under its name, with 15 of its 100 frames. The same happened where a rollback had made the shot, once the timeline had forgotten that rollback's events.

**Cause** A departure is traced only for the latest restore. [The check for earlier ones](bug-moved-out-of-an-earlier-torn-rollback.md) passed over clones, and over rollbacks that the shard had not seen switch names.
Those have changed no old directory, but they have half made the new ones.

**Fix** A directory's number says which restore made it. It is set aside if one of its shards has a trace of that restore, and may lack some of its part (`lacksSomeOfCopy` in `internal/meta/timeline/torn_moved_out.go`).

**Test** `TestARecoverySetsAsideACopyThatWasMovedOutOfALaterRollback` in `internal/lab/sim/moved_rollback_test.go`. Both cases fail without the fix.

**Cost** A copy that was complete is renamed too, if the shard went back into the making of others by the same restore. Nothing is deleted.

**Attack** A second reader moved out an old shot in which an earlier rollback had half made a take, in the simulation. With the take on another crew the shot was set aside.
With both on the crew that went back, the shot was served as that crew had it then, without the take. No half of it was served there. The test fails without the fix.
