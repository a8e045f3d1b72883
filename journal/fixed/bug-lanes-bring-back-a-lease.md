# A late answer to a create brought back a lease, and the mount lost its writes

**State** Fixed.

**Kind** Lost data.

**Seen** By reading [the lanes](bug-slow-removal-of-a-tree.md), and then every time in a test. A mount created a file, and the answer was slow. Another mount opened that file for writing, while the first had uncommitted writes on two shards.
The first then lost its session with all that it had accepted, and its handles gave EIO. The same test passes on the code before the lanes.

**Cause** The recall put the new file's release into a step that crossed shards. That step had a lane of its own, and was answered before the create. The create's answer then found the file unleased and took the lease for held.
The shard refused the next write to it.

**Fix** Writes that cross shards wait until no local commit is in flight, as they did before the lanes (`oplog.Pick`). A release in a local step already follows its create in the same lane.
Noting the release in the inode would not do, since the client may forget an inode that is not in use.

**Test** `TestALateAnswerToACreateBringsBackNoLease` failed before the fix. `TestPick` has a case for it.

**Cost** Such writes, and what follows them, wait for a local commit to any shard. Changes of names across shards do not, unless their caller has been interrupted.

**Attack** A second reader found no other route, by reading. Only changes of names across shards now run beside other commits. Their answers touch no lease, claim, mark, lock, pin, context or object map, and surrendered read leases are counted for each commit.
A create of a file never crosses shards, and a release that is earlier in the log starts before any crossing write does.
