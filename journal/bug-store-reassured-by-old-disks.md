# A shard on old disks could make a wary store delete a last copy

**State** Fixed.

**Kind** Lost data.

**Seen** With real stores and a meta that the test plays. A store had the only copy of a version, crashed, and misread its segment as it started. Its shard had gone back to before that version. The store freed the segment, and the version was gone when the shard had its present disks again.

**Cause** A wary store frees old space once it lacks nothing that the shards list. It asked for those lists without showing its [point](bug-raft-old-disks-make-stores-delete.md), so a shard that had not yet found out its loss gave a short one.
A shard that had recovered gave one too, to a store that had yet to hear that it must keep everything.

**Fix** A store shows its point when it asks for a list. A shard gives no list to a caller whose position is of an earlier era, as it gives no verdict.

**Test** `TestAShardOnOldDisksReassuresNoWaryStore` in `internal/store/wary_test.go`, and `TestAStoreThatHasNotHeardOfARecoveryGetsNoList` in `internal/lab/sim`. Each was seen to fail without its half of the fix.

**Cost** A few bytes in each request for a list. An fsck that a recovery overtakes may fail, and must be run again.

**Attack** A second reader read the fix, and found no fault in it. A third tried a crew that goes back after the wary store has joined, and found a hole. If the store has heard nothing from the shard since the old disks were copied,
only its point of the timeline shows the loss, and a list did not make the timeline vouch. With its reports delayed, the store took the short list and freed a last copy.

That is fixed: once it has all lists, a wary store has the timeline vouch, and a shard confirm the era, before it frees anything (`internal/store/wary.go`). `TestACrewThatGoesBackAfterAWaryStoreHasJoinedDoesNotReassureIt` failed first.
It costs two small calls after a crash, and old space stays in use while the timeline or the first shard is down. Lists do not wait for the timeline, so repair goes on as before.
A timeline that goes back alone shortens no list, by reading: the shards keep their snapshots until a recovery, in which stores keep everything.
