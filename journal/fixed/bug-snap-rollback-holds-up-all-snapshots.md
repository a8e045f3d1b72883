# One rollback with hard links holds up every snapshot in the cluster, for 19 s with 10,000 links and about two minutes with 32,000

**State** Fixed.

**Kind** Hang, and a broken promise.

**Promise** The brief: "any directory can be snapshotted instantly". semantics.md admits that all snapshots wait for such a switch, but says that it "takes time in proportion to the changes". It also limits a file to 32,000 links.

**Needs** No fault. A rollback changes the link count of a file that has a name outside. One such file makes all snapshots wait for the whole switch, however large that is. Held frames that are links to one file are
common in a studio, though thousands of links are not. If a shard of that rollback is down, snapshots on healthy shards would wait until it is back. That was not run.

**Seen** On a real cluster, every time. A snapshot of an unrelated directory takes 19 s, against 0.02 s before. In one run with 32,000 links, no snapshot could be taken for more than 107 s, and the file then had 63,999 links.

**Cause** internal/meta/timeline/restore.go:39 delays every snapshot while a job with Wide is switching, and internal/meta/timeline/restore/restore.go:235 sets Wide without saying where the other names are.
internal/meta/timeline/restore/plan.go:123-130 sends one edit for each link, and each decodes and rewrites the whole list of parents (internal/meta/shard/part.go:180-198). So the switch is quadratic.
restoreLink (internal/meta/shard/restore.go:275) does not check the limit on links. (Line numbers are those of 34e1abb.)

**Fix** While it builds, a rollback tells the timeline which directories outside have names of the files whose link counts it changes. The timeline marks those and their ancestors, and a marked directory that
moves takes the mark to its new ancestors. Only snapshots of marked directories wait for the switch, since only they could show half of it. A shard stores such a file once for each command, not once for each link.
A rollback that would give a file more than 32,000 links is refused with EMLINK before it switches.

**Test** `TestARollbackOfLinksDelaysOnlyTheSnapshotsThatShowThem` in `internal/lab/sim` holds a switch and moves the outside directory, and fails without the fix. `TestARollbackRestoresManyLinksOfOneFile` checks the counts, and
`TestARollbackGivesNoFileTooManyLinks` (`heavy`) the limit. With the original reproducer and read leases on, the other show's slowest snapshot took 0.07 s.

**Cost** One more entry of the timeline for every 128 outside directories. The former ancestors of one that moves stay marked until the rollback ends. A refusal for too many links comes after the writers have lost their leases.

**Attack** A second reader read it, and ran only its tests. A file with a name in the target is frozen, so it gains no name in an unmarked directory until its own links are final. Marks are in the timeline's log, follow
a move at any stage, and are sent again by a new leader. A copy's links come after all its objects, and only directories are read by the other edits, so nothing reads a file that is waiting to be stored. No fault was found.
