# One rollback with hard links holds up every snapshot in the cluster, for 19 s with 10,000 links and about two minutes with 32,000

**State** Open.

**Kind** Hang, and a broken promise.

**Promise** The brief: "any directory can be snapshotted instantly". semantics.md admits that all snapshots wait for such a switch, but says that it "takes time in proportion to the changes". It also limits a file to 32,000 links.

**Needs** No fault. A rollback changes the link count of a file that has a name outside. One such file makes all snapshots wait for the whole switch, however large that is. Held frames that are links to one file are
common in a studio, though thousands of links are not. If a shard of that rollback is down, snapshots on healthy shards would wait until it is back. That was not run.

**Seen** On a real cluster, every time. A snapshot of an unrelated directory takes 19 s, against 0.02 s before. In one run with 32,000 links, no snapshot could be taken for more than 107 s, and the file then had 63,999 links.

**Cause** internal/timeline/restore.go:39 delays every snapshot while a job with Wide is switching, and internal/restore/restore.go:235 sets Wide without saying where the other names are.
internal/restore/plan.go:123-130 sends one edit for each link, and each decodes and rewrites the whole list of parents (internal/shard/part.go:180-198). So the switch is quadratic.
restoreLink (internal/shard/restore.go:275) does not check the limit on links. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Replace Wide with the directories that hold the outside names, and delay only the snapshots at or above those. Change all of one inode's links in one edit.
Refuse the rollback with EMLINK while it builds, or bring the file back as a new inode, if it would pass the limit.
The trap: those outside directories are not frozen and may move, so the timeline must test them against its present tree, as it does the target.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/snap-rollback-holds-up-all-snapshots/run`. It is expected to fail.

**Known issue** A rollback of thousands of hard links to a file outside holds up every snapshot. Avoid such links between shots.
