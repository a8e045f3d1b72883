# The work that CI refused

After 34e1abb came a body of features and speed work, which CI refused because `TestPromisesHoldUnderFaults` failed. This round takes only fixes, so it starts again from 34e1abb.

That work's own commits are gone. The last of them was 8e4a7b6. The tree that was recovered is kept in this history as one commit, **6374c5b**, and 1f79555 restores the tree of 34e1abb after it.
`git diff 34e1abb 6374c5b` shows it all, and `git show 6374c5b:CHANGELOG.md` lists it. Its journal names commits, such as 4ab6956, that no longer exist.

## What it holds

The files in the last column are in that commit's `journal/`.

| | Notes |
|---|---|
| Backups of the metadata, and their restore | `backups.md` |
| `realmfs sync`, and a script for restic | `sync.md` |
| POSIX ACLs, `O_TMPFILE` and punched holes | `acls.md`, `holes-and-unnamed-files.md` |
| Samba, with snapshots as Previous Versions | `previous-versions.md` |
| Pictures and marks in the console, and `realmfs top` | `pictures-and-marks.md`, `top.md` |
| Small files on the metas, fewer commits for each file, kept read leases, and lanes for commits across shards | `copying-small-files.md`, `keeping-leases.md`, `lanes.md` |
| Sending a frame while it is written, cheaper reading of snapshots, and saves beside a launch | `preloading.md`, `polling-and-snapshots.md`, `saves-beside-a-launch.md` |
| An archived log for absent metas, `fsck` in bounded memory, stored usage of quotas, and the spreading of shots | `an-absent-meta.md`, `more-than-memory.md`, `spreading-shots.md` |
| A store's index on another disk, pacing for spinning disks, and maintenance | `spinning-disks.md`, `stores-that-are-away.md` |
| An `.rpm`, and new loads for `torture`, `farm` and `bench` | `test-changes.md`, `campaigns.md` |

It calls its formats wire 4 and meta disk 7. **They are not the formats that now have those numbers**, so whoever takes it up must raise both, and must not start this code on its disks.

## The fixes that were taken

Each bug was first shown in the code of 34e1abb, except the last two, which are in tests and were read.

| Bug | What was taken |
|---|---|
| [The start of a rollback](fixed/bug-snap-stall-rollback-start.md) and [deep trimming](fixed/bug-snap-stall-trim-deep-tree.md) stopped a shard | The design of both, with one count of work for all commands. |
| [Many links](fixed/bug-snap-stall-many-links.md) stopped a shard | The test. Moved directories defeat its cure, so the search is new. |
| [A rollback of a name froze a tree](fixed/bug-rollback-of-a-name-freezes-a-tree.md) | The fix. At 34e1abb the freeze ended, but cost writers their leases. |
| [A full cluster cut a write in two](fixed/bug-full-cluster-cuts-a-write.md) | Fix and test. |
| [A former owner could chmod](limits/bug-former-owner-can-chmod.md) | Fix and test. A race remains. |
| [A count of blocks stayed too high](fixed/bug-blocks-stay-high-under-a-lease.md) | Fix and test. |
| [A paused reader delayed a snapshot](fixed/bug-reads-paused-reader-delays-snapshot.md) | The postponing of changes, and its test. |
| [Overloaded stores never recovered](fixed/bug-overloaded-stores-never-recover.md) | The client's part, and its test. |
| [The scrub started over at each restart](fixed/bug-leads-scrub-starts-over-at-each-restart.md) | The saved place, and its test. |
| [The load cut sequences to 32 bits](fixed/bug-load-cuts-sequences.md) | The fix. |
| [A launch stalled saves](fixed/bug-launch-stalls-saves.md) | The lines for readers, and their test. |
| [Removing a tree was slow](fixed/bug-slow-removal-of-a-tree.md) | The lanes, with a guard that they lacked. |
| [`fsck` filled a meta](fixed/bug-fsck-fills-a-meta.md) | The sums of hashes. |
| The test of rot raced with the first scrub | [The change](test-changes.md#the-test-of-rot-raced-with-the-first-scrub). |

Three more have files of their own: the rebuilt index that lacked patched versions, [the final reading](fixed/bug-slow-final-reading.md) of `torture` and [the failure in CI](fixed/bug-too-few-rollbacks.md).

## What was left

| | Why |
|---|---|
| Races in `TestANewLeaderEvensNothingOutJustAfterAMaintenance`, `TestReviewingFrames` and `TestBackups` | 34e1abb has none of these tests. |
| A replay of the archived log could fall behind for ever | 34e1abb has no archived log. |
| Short terms for late holders of read leases, in place of a ban | The ban keeps what the documents promise, so this is speed. |
| Fewer proxies for small reads, and slower routine reviews | They are tuning for hundreds of stores and thousands of mounts, which we could not measure again. |
| `fsck` on followers | It is a large change that rests on the stored usage of quotas. It does not cure [the followers that `fsck` skips](fixed/bug-leads-fsck-skips-the-followers.md): that reproducer fails there too. |
