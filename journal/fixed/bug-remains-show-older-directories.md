# The remains of a snapshot show directories that it never had

**State** Fixed.

**Kind** Wrong answer.

**Found by** The developers, when the simulation began to check the listings of remains. 3 of the first 40 seeds of `TestRecoveries` showed it: 20, 23 and 35.

**Seen** A directory was removed or renamed, a snapshot was taken, and its parent's crew went back to before both. In [the remains](bug-recovery-deletes-what-is-left-of-snapshots.md), the old name is there.
If it had been given to another directory, it leads to the one that had it before. No file of a lost part is shown.

**Cause** A shard that has lost its part shows its older subdirectories, since they are the way to what other shards have kept.

**Fix** Every shard that has kept its part has the snapshot's whole tree of directories. The lost shard asks one of them, and shows none of its own entries (`internal/meta/shard/remains.go`). So a subdirectory has the name that it had in the snapshot, even one that was given in the lost time.
Hiding them all would have cut off kept files whose directories are no longer live.

**Test** `TestRemainsHaveNoDirectoryThatTheSnapshotLacked` in `internal/lab/sim`, which failed without the fix. `TestRecoveries` now allows no surplus directory either.

**Cost** A lost directory waits for that other shard. The first look reads all of that shard's tree, and the leader keeps the last such snapshot's subdirectories in memory.
