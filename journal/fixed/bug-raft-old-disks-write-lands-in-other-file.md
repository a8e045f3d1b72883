# After a crew started on old disks under running mounts, a write landed in another client's file, and a snapshot changed

**State** Fixed. That the loss can go unnoticed is a limit.

**Seen** In the simulation. A new file got a lost file's inode number, and a write through an old descriptor succeeded in it. When only a shard's crew
went back, it applied a snapshot again, which had held 4 frames and now held none.

**Cause** The only evidence of a lost history was the timeline's position, which a shard's commits do not move. And the timeline took a shard that asked
for earlier events again for a slow one.

**Fix** A shard's replies carry a point of its log (see [the stores' side](../limits/bug-raft-old-disks-make-stores-delete.md)), and a client shows the latest in every
request. A shard that lacks it is lost, and a recovery begins. Ending only that client's session would have left it with inode numbers that mean other
files. A client's word must not halt the cluster, so the shard seals each point with the cluster's secret, and believes only its own seal.

The timeline is a witness too. It gives a shard's new leader no event until that has vouched for the last point that the timeline saw. It commits that
point before a snapshot counts as applied, and otherwise once a second, so a change of its own leader forgets nothing that a snapshot depends on.

A crew that is put back with its *memory* keeps its reign, and has the lost indexes again as soon as it has applied as many commands. So a point also has a running digest of its reign's commands, and each group keeps
the digests of its last 262,144 in a ring (`internal/meta/replica/digests.go`). A point whose digest differs proves a loss. One that has left the ring is judged by its reign and index alone, so age never begins a recovery.
The digests are made where commands are applied, and begin afresh with each reign, so all members have the same. The timeline no longer takes a later index of the same reign as proof:
each request of a shard names the point of its last, and the shard must vouch if the timeline has any other.

**Test** `TestAWriteToALostFileReachesNoOther` and `TestAShardOnOldDisksAppliesNoSnapshotAgain` in `internal/lab/sim/old_disks_test.go` fail without the fix.
`TestAForgedPointBeginsNoRecovery` covers the seal. The reproducer passes.

For the digests, `TestAShardVouchesForNoPointOfAnotherHistory` in `internal/meta/shard` has lost its mark, and three tests in `internal/lab/sim/digests_test.go` play a client, the timeline and a store who have another history's point.
All four fail if digests are not compared. The simulation cannot put memory back, so once, by hand, shards were made to draw the same reign every time, and 20 more files were saved in `TestAWriteToALostFileReachesNoOther`.
Without digests the write landed in the other file. With them a recovery began.
No false alarm came in 315 seeds of `TestFaults`, `TestRecoveries`, `TestGrowth` and `TestLanes`, in a torture of 60 s, or when real metas that had been killed were upgraded and then paused in turn.
Two of those seeds first ran out of their minute on an overloaded machine, and passed when replayed, in about 10 s of processor time.

**Cost** About 40 bytes in each request to a shard and in most replies, and at most one HMAC for each command. A snapshot waits for one more commit of the timeline,
which gets one such command from each shard. A shard's new leader needs one more round trip before its first event. None of this has been timed.

The digests make it wire 7, and disks are read as they are. They cost a SHA-256 and one more small record for each command, up to about 6 MB in each copy of a group, and a lookup for each request that shows a point. That has not been timed either.

**Before the tags** If the virtual machines of a whole crew are put back with their *memory*, the loss can still go unnoticed, and numbers of lost files are then used again. That needs those who know of it to stay silent while a group applies 262,144 commands, or to have asked just before the loss. Boot such machines afresh.

`TestAShardVouchesForNoOldPointOfAnotherHistory` in `internal/meta/shard/witness_test.go` showed the first. The timeline hears from each shard every 2 s, and each store from the timeline every second, so a loss of more than a few seconds
has witnesses that speak at once. What is left is the last moment, of which only an idle or paused client knows, or all witnesses being away. The second way is by reading: a client gives its point up for a later index of the same reign
in the answer to a request that was made before it had that point, and so does a store for a shard's notice.

**Attack** A second reader tried to close that case. Such a leader keeps its reign, so its log seems to have the lost point once it has passed that index. The timeline's leader now
remembers the last index that it has told each store, and halts if a store knows a later one, however far the log has got. Only a reign's own leader tells of it, so
no other can make that proof false. `TestAPointThatTheTimelineNeverToldBeginsARecovery` in `internal/lab/sim/witness_test.go` fails without that. It plays such a store, since the
simulation cannot put memory back. It costs a number in each of the timeline's points, and one in memory for each store.

That is no help if the leader changes before any store has spoken, nor to a crew without the timeline. The digests came later, and cover both.

A third reader read that attempt for ways to a false recovery, and found none. A point names the store that was told of it, so a new id or a copied disk changes nothing.
A repeated `Join` is a command of its own, and its point is told like any other. A leader that proposes its reign again draws a new number, before it serves anybody.

A fourth reader read the digests for false alarms, and found none.

- The ring and the running digest are written with the command, in the group's own span, so a replay or a transfer of state keeps them together. Empty entries have no slot, and no point names them.
- A seed that begins afresh empties the ring, which then proves nothing. A point of another era is not compared.
- A point is published under the lock that a `View` waits for. A leader serves nobody before its reign has begun, so slots on which upgraded members differ are never asked about with a digest.
- The seal covers the digest. Taking the digest off spoils the seal.
- A repeated `Follow` has the point that the timeline has, and a late or failed one costs one more round trip. So does each of a shard that has yet to enter a new era. None can be doubted twice in a row for the same point, unless the shard could not vouch.

A meta's full disk was not tried with the ring. Each request that shows a point now waits for the batch that is being applied. One test [had become weaker](../test-changes.md), and is strict again.

**Verdict** The digest was built, and closes the case only for points that are still in the ring. No group of bounded size can close it for all. The restored crew has the same reign, memory and random state, so only the commands tell the histories apart.
If a group could judge a point of any age, its whole log could be read out of it, by trying each command after those that are known so far. So its state would have to grow with its log.

- To keep every digest is that growth: several GB a year in each copy of a busy shard, in every cluster, against a fault that needs a whole crew's memory put back.
- To take a point that has left the ring for a loss would halt a sound cluster whenever an idle client speaks, or a store returns from a long repair.
- To remember what each session was told, as the timeline does for stores, ends with the leader's memory. In the replicated state it would make a write of every read.
- New reigns at intervals, or on a jump of the clock, leave the time in between, and would draw their numbers from the restored random state.

**Tags** That verdict stands for noticing the loss. But a number that is used again need not reach the other file. Each inode now has 63 random bits from the client that makes it; a meta's random state would be put back with its memory.
A client shows the tags that it knows with each request for a write lease and each step of a commit, and the shard refuses a mismatch with ESTALE. Across shards they travel with the prepared parts, so they cost no call.
Reads show none: the client checks the record that it gets. While the lost file is open on a mount, the new one gives ESTALE there too, since the client has one place for each number.
Inodes of earlier releases have no tag, and old log entries apply as before. A copy's tag comes from its original's and the rollback's time.
It costs 10 bytes in each inode and about as many in each step, and one more reading of each inode that a step names. That has not been timed.

Two other ways were rejected. To fence a client whose point has left the ring would fence every mount that turns to a busy shard after a while, and lose its unconfirmed writes.
To make the numbers themselves random would leave too few bits: a step of up to 4,096 between serials still gives a collision for one file in 2,048.

`TestTheNumberOfALostFileReachesNoOtherThoughNobodyNoticesTheLoss` in `internal/lab/sim` hides every witness, so that the number really is used again. Each of its cases fails without the tags.

**The limit** If the virtual machines of a whole crew are put back with their *memory*, and all who know of the loss stay silent while a group applies 262,144 commands, or asked just before it, no recovery begins. What was saved in between is then missing, also from snapshots of that time. Descriptors of the lost files give ESTALE, and so do lost working directories. Boot such machines afresh.

**Directories, at first** The client kept the tag only of an inode that is open, or whose number it had not seen in use since. So a lost working directory could come to mean a new one.
So the mount's table was made to keep each directory's tag for as long as the kernel has that directory, through a remount too. The client asks for it whenever it lacks the directory's record, or gets one with another tag.
So `stat`, a listing and every change give ESTALE. A lookup is not checked itself, but the kernel first asks for the directory's attributes, unless it has had them within a second.
As with files, the new directory gives ESTALE on that mount too, until the kernel has forgotten the old one. It costs about 40 bytes for each directory that the kernel has. That has not been timed.

| Other way | Why not |
|---|---|
| A tag in each `client.Node` | Nodes are compared, and are made from bare numbers in dozens of places. |
| Never replace a directory's record by one with another tag | The client forgets records after 16,384. Until then the new directory would fail, also after a loss that was noticed. |
| Keep the tag of every directory that was ever seen | It has no bound. |

A program that kept the library's Nodes had to call `Client.CheckDirsBy` as the mount did. Directories that a mount had before it was remounted from level 3 had no tag.

**Second reader** A model agrees that the unnoticed loss is a limit, but not these two remainders. The tag is the fact that they need, and the client has been given it.
`CheckDirsBy` is an option, so the former test, which has none, still failed. It came back as `TestALibrarysNodeOfALostDirectoryReachesNoOther`.

**What failed** We let a client without `CheckDirsBy` keep the tag of every directory that it has seen, in about ten lines. That test then passed, but the fault was still there.
A lookup is not checked, so `Open` with `O_TRUNC` in the lost directory emptied another client's file. The test now does that too.
The new directory also gave ESTALE by its own path, and nothing would ever have dropped the old tag. So it was left out.

**How it ended** The tag is now a field of `client.Node` (`client/tags.go`), for files as for directories. `CheckDirsBy` and the mount's table of tags have gone, and the new inode can be used beside the lost one, unless that is an open file.

| Use of a Node | Check |
|---|---|
| A change | Its step shows the Node's tag, and no longer that of whatever record the client has. |
| `stat`, an open, a listing | The client compares the record that it gets. |
| A lookup, also in `.snap` | The request shows the directory's tag. Cached names are used only if they are of that directory (`metacache/tags.go`). |
| A snapshot, a rollback, a pin, a quota, a size | These name a directory to the timeline, which knows no tags. The client first asks the shard. They are not atomic with that check: the crew would have to go back, and use the number again, between the two. |

Nodes of one inode must stay equal, so every Node that the library gives has its tag. At first a listing fetched each entry's inode for that.
`TestR17ARenameThatOneReaderHasSeenIsSeenByTheNext` then failed, since a listing of names waited for the shards of all its entries. So from level 4 each name stores its inode's tag.
Only a name that lacks it is looked up: one from before level 4, or from a rollback, a clone or a recovery. The parent in `List` and `StatDir` costs a `Stat` unless its record is recent.
The mount needs neither, and calls `ListNames` and `StatPlace`. A Node that a program builds from a bare number still works, means whatever has the number, and no longer equals the library's. No field that tells two inodes apart could avoid that.

The stored tags close another way, found by reading. A crew that is put back with its memory has lost the read leases too, and recalls none of them. A cached name of a lost inode then led to the new one.
A lookup now compares the name's tag with the record, and asks the shard if they differ. A recovery drops a name whose tag differs.
A second reader (a model) did not accept the names without a tag as part of the limit. Storing it in each would have touched every way in which a restore or a recovery makes a name, and a wrong one makes a name unreadable.
So the client believes its cached copy of such a name only once the shard has answered with both the name and its inode, and keeps that tag with it. That costs at most one more lookup for each such name and lease
(`TestANameThatIsStoredWithoutItsTagReachesNoOtherInode`).
That reader agrees that this ends the case for paths. `Client.List` still gave such a name the Node of whatever had its number, so it now looks those names up (`TestAListingGivesNoOtherInodeForACachedNameWithoutATag`).
The reader accepts two remainders as part of the limit: a Node that a program builds without a tag, and a call that is under way across the loss.

A mount that takes over from level 3 asks the shards for the tag of each inode that the kernel has, before it serves (`internal/mount/takeover_tags.go`). That is the earliest moment at which the fact can be had, since the old program hands over no tags.
If that takes over 10 s, the remount fails and the old program serves on. With 5,000 inodes, on three busy cores, calls waited for 0.39 s and 0.49 s, against 0.11 s without that step.
The working directory, an open file and its mapping survived remounts from the real release of level 3, back to it, and forward again. To learn the tags later would have changed Nodes that are keys of the mount's maps.

It costs 10 bytes in each name and each lookup, 8 in each Node, one more reading of the directory's inode for most lookups at a shard, and a round trip before each call in the table's last row. None of that has been timed.

**Tests** In `internal/lab/sim`: `TestALibrarysNodeOfALostDirectoryReachesNoOther`, which has lost its mark, `TestTheNumberOfALostDirectoryReachesNoOtherThoughNobodyNoticesTheLoss`, `TestTheNodeOfALostFileThatIsNotOpenReachesNoOther` and `TestAllNodesOfOneInodeAreEqual`.
`TestANameUnderALeaseThatTheShardHasLostReachesNoOtherInode` in `client/internal/tree` plays a shard that forgets its leases, and `TestEachLiveNodeInAStateOfLevel3GetsItsTag` covers the remount. No test puts a crew back under a real mount.
