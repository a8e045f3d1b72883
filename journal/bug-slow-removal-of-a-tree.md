# Removing a small tree from a busy mount can take more than 5 s

**State** Open.

**Seen** On 11 machines the load's removal of a tree took 5.0 to 6.1 s, nine times. The judge allows 5 s for all of its calls together. The median `unlink` took 108 ms. No answer was wrong.

**Cause** While a commit across shards is in flight, its mount sends no other (`oplog.Pick`), because the servers keep one number, one answer and one undecided attempt for each session.
[The refused work](refused-work.md) measured that such commits took half of a busy mount's time.

**Fix** None yet. That work gave each session four lanes (its `journal/lanes.md`), and the longest removal fell from 5.3 to 3.1 s. We did not take that for now. It changes how shards and the timeline
make sure that a commit happens once, and their formats, and it lets answers about one inode arrive in either order. That should not land together with this round's changes to fences and recoveries.
Nor is it a whole cure: later runs of that work, with heavier loads, still broke the limit, one of them on eight cores of its own.

**Test** `TestASaveDoesNotWaitForAnotherThreadsRenameAcrossShards` in `client`. It is expected to fail.

**Cost** None known.

**Known issue** A `mkdir`, `rmdir` or rename that involves two shards holds up the other changes of its mount for as long as it takes, so removing a tree from a busy mount is slow. Remove large trees through an idle mount.

**Attack**
