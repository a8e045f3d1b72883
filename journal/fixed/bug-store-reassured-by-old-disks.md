# A shard on old disks could make a wary store delete a last copy

**State** Fixed.

**Kind** Lost data.

**Seen** With real stores and a meta that the test plays. A store had the only copy of a version, crashed, and misread its segment as it started. Its shard had gone back to before that version. The store freed the segment, and the version was gone when the shard had its present disks again.

**Cause** A wary store frees old space once it lacks nothing that the shards list. It asked for those lists without showing its [point](../limits/bug-raft-old-disks-make-stores-delete.md), so a shard that had not yet found out its loss gave a short one.
A shard that had recovered gave one too, to a store that had yet to hear that it must keep everything.

**Fix** A store shows its point when it asks for a list. A shard gives no list to a caller whose position is of an earlier era, as it gives no verdict.

**Test** `TestAShardOnOldDisksReassuresNoWaryStore` in `internal/store/wary_test.go`, and `TestAStoreThatHasNotHeardOfARecoveryGetsNoList` in `internal/lab/sim`. Each was seen to fail without its half of the fix.

**Cost** A few bytes in each request for a list. An fsck that a recovery overtakes may fail, and must be run again.

**Attack** A second reader read the fix, and found no fault in it. A third tried a crew that goes back after the wary store has joined, and found a hole. If the store has heard nothing from the shard since the old disks were copied,
only its point of the timeline shows the loss, and a list did not make the timeline vouch. With its reports delayed, the store took the short list and freed a last copy.

That is fixed: once it has all lists, a wary store has the timeline vouch, and a shard confirm the era, before it frees anything (`internal/store/census.go`). `TestACrewThatGoesBackAfterAWaryStoreHasJoinedDoesNotReassureIt` failed first.
It costs two small calls after a crash, and old space stays in use while the timeline or the first shard is down.
A timeline that goes back alone shortens no list, by reading: the shards keep their snapshots until a recovery, in which stores keep everything.

A fourth reader found that asking at the end comes too late. The store took a short list, the right disks came back before the timeline had answered, and the timeline on those disks vouched. The store then freed a last copy.
That is fixed too: a list has the shard's point, and a wary store takes none from a new leader until the shard and the timeline have vouched, as with verdicts. `TestAListThatNobodyVouchedForReassuresNoStoreLater` failed first.
It is part of wire 7. After a shard has changed its leader, a wary store's catching up waits until the timeline answers. The wait at the end is repeated every second, so it ends when the timeline and the first shard are back.

A fifth reader read that last fix, and found no fault. A store notes a shard's point only in `trust` and `meetLeader`, so no other path lets a new reign pass for vouched. Catching up and the census both list through
the one function, and the shard signs its answer after it has read the list.

A store that has left a group also takes a member's word that it lacks nothing. A sixth reader showed that a member that is not wary could say so from such a list, and the store then freed a last copy.
So now no store takes a list from a new leader until the shard and the timeline have vouched. `TestAMemberGivesNoWordOnAListThatNobodyVouchedFor` failed first.
After a shard has changed its leader, every store's catching up therefore waits until the timeline answers, as its verdicts already did. No format changes.
A seventh reader read that change, ran nothing, and found no fault. Every list is signed with its point, and a refused one neither advances the review nor frees anything.
While the timeline is away, each try at such a list holds up the store's other reviews for up to 5 s.
