# After a recovery, a shard that had left a directory haunted its snapshots

**State** Fixed.

**Found by** An independent tester of the fixes to snapshots (a model).

**Seen** A crew went back to before its last file had left a shot. A diff with a later snapshot listed that file as both added and changed, a rollback left it in place or removed a directory with a held snapshot, and `fsck` failed.

**Cause** [The fix for shards that have left](../bug-meta-snapshot-waits-for-a-shard-it-has-left.md) took them out of the snapshot's own list. The recovery therefore found the snapshot whole, though by that shard's history the file was in it.

**Fix** A snapshot lists every shard that has ever been in its directory, as before, and only the waiting leaves some out. The cost is that a recovery of such a shard can rename a snapshot as remains though all its files are there.

**Test** `TestASnapshotIsNotWholeOnceAShardHasLostItsLeaving` in `internal/lab/sim`, which fails without the fix.
