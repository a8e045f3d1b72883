# After `shards add`, a supervisor with a subtree can no longer diff or roll back from older snapshots

**State** Open.

**Kind** Wrong answer.

**Promise** semantics.md: "NAME may be a snapshot of an ancestor". security.md: a limited credential may use what is inside its subtrees. operations.md: shards can be added under load.

**Needs** No fault. A credential with `--subtree`, and a snapshot of an ancestor from before a shard was added. PATH must since have gained something on the new shard: a directory
in the top three levels, or a file or a directory that was moved in. A studio that limits its supervisors and grows its metadata will meet it, for as long as it keeps those snapshots.

**Seen** In the simulation, every time. The diff of /shows/heron against a snapshot of /shows gives ESTALE, and so does the rollback. Without the new shard both work.

**Cause** A new shard is seeded with the present tree only, and its links are born at the seed's position (internal/shard/seed.go:26-29). So in an older snapshot no directory has a parent there.
scope.hasDir (scope.go:48-61) therefore says "outside", and readBoth (changes.go:27-29) gives ESTALE. The client asks every shard of the directory, also in its check before a rollback (client/restore.go:83). (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Have a shard remember the position at which it was seeded, and answer ChangedInodes with an empty page if the first snapshot is older. It holds nothing of such a snapshot, so that tells nothing.
The trap: using the live tree in place of the missing history would be right for this call, but would show a moved-in directory's past wherever hasDir guards real records.

**Test** `TestLimitedSupervisorAfterAShardIsAdded` in `internal/lab/sim/added_shard_diff_test.go`. It is expected to fail.

**Known issue** After `shards add`, a subtree credential can get ESTALE from a diff or rollback with an ancestor's older snapshot. Use an unlimited credential.
