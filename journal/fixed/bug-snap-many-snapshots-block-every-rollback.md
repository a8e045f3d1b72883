# Any user can stop every listing of `.snap`, diff, clone and rollback in the cluster, in half a minute

**State** Fixed.

**Kind** Security (denial of service), and a broken promise.

**Promise** semantics.md: `.snap` lists the snapshots, and no limit on their number is given. security.md says that a render node can only "slow it down somewhat". It admits "so many snapshots of one
directory that they cannot be listed", but not that this reaches every other directory, nor that it stops rollbacks.

**Needs** No fault. Any user may take snapshots of the top directory, whose mode is 1777, and the role `render` is enough. It takes about 31,000 with long names.
A script that takes a snapshot for each frame gets there by accident at about 200,000 short ones. Each record also lists its shards, so a large cluster needs fewer. Retention deletes none of them.

**Seen** On a real cluster, every time. Uid 4711 takes 33,000 snapshots of the top in about 30 s. In another user's shot, `ls .snap`, `snapshot diff`, `snapshot clone` and `snapshot rollback` then all give EIO.
Before that, all four work.

**Cause** internal/meta/shard/reads.go:328-341 answers Snapshots with all holders in one message, and wire.go:220 refuses a reply above 8 MiB. A directory's holders include all its ancestors' snapshots.
The whole list is fetched just to check one sequence in client/diff.go:57, internal/mount/control_restore.go:38 and internal/meta/timeline/restore/restore.go:91, and for a test of emptiness in client/restore.go:91. (Line numbers are those of 34e1abb.)

**Fix** A shard answers in pages of 256 KiB, by age. Diffs, clones, rollbacks and the console ask for one sequence, and a rollback asks whether a directory has any of its own. `snapshot list` asks the shard for just the page
that it passes on. A listing of `.snap` fetches the list once, and sorts it by name.

**Test** `TestAShotIsReviewedUnderMoreSnapshotsThanOneReplyHas` in `internal/lab/sim`, which fails without the fix. The original reproducer, with 33,000 snapshots, passes.

**Cost** Wire 5. A long list is not of one instant, like that of any directory. A mount holds all of it while `.snap` is open.

**Attack** A second reader read it, and ran only its test. Pages go by sequence, so a deletion makes none skip or repeat a snapshot, and of a name that is used again only the newer stays. Hidden snapshots
don't count towards a page, so an empty page never says that more follow, but one call may look at all of them, as before.
