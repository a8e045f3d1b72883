# The remains of a snapshot show directories that it never had

**State** Open.

**Kind** Wrong answer.

**Found by** The developers, when the simulation began to check the listings of remains. 3 of the first 40 seeds of `TestRecoveries` showed it: 20, 23 and 35.

**Seen** A directory was removed or renamed, a snapshot was taken, and its parent's crew went back to before both. In [the remains](bug-recovery-deletes-what-is-left-of-snapshots.md), the old name is there.
If it had been given to another directory, it leads to the one that had it before. No file of a lost part is shown.

**Cause** A shard that has lost its part shows its older subdirectories, since they are the way to what other shards have kept.

**Fix** None yet. Hiding them would cut off kept files whose directories are no longer live. A subdirectory's own record could vouch for its name where its shard has kept its part, and the others could be shown under marked names.

**Test** `TestRemainsHaveNoDirectoryThatTheSnapshotLacked` in `internal/lab/sim`.
