# Root held a snapshot and was told "Held", but an artist could still release and delete it

**State** Fixed.

**Seen** The artist had held it first. The second hold succeeded and changed nothing.

**Cause** A snapshot had room for one holder, and the mount judged a release by her in a call of its own.

**Fix** A snapshot keeps a hold for each user. A holder's release names her own, and the timeline judges it as it applies it. Root and the directory's owner release all. The command says who still holds the snapshot.

**Test** `TestMounts/several-holds` in `internal/lab/e2e/mounts`, which failed without the fix. The original reproducer failed at 34e1abb, and passes unchanged.

**Cost** Protocol, and a new field in snapshots; old ones are read as they are. The 65th user to hold one snapshot gets an error.

**Attack** A second reader read the changes of holds in each order, and found no way to take off another's. The 65th user is told so, even if that is root. The test passed with read leases on, and the original reproducer passed.
