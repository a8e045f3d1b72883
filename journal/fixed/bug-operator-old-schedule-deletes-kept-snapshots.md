# A schedule on an old disk deleted snapshots before the recovery was accepted

**State** Fixed.

**Kind** Lost data.

**Found by** An independent tester of the operator's tools (a model).

**Seen** A schedule had been removed, and its snapshots kept. The timeline's crew ran on older disks by mistake, and got its right ones back. Snapshots on the other crew were gone.

**Cause** The old disks had the schedule, which went on letting snapshots expire. It also did so before the old disks were noticed, and the recovery took that for a deletion on purpose.

**Fix** No snapshot from before a recovery expires until that is accepted. The leader leaves them out, and from level 3 on the command does too, since it can wait for readers while a recovery passes.
A deletion on the timeline's history does not count against a shard of the same era that has gone beyond that history and still has the snapshot (`internal/meta/timeline/dismissed.go`).

**Test** `TestAScheduleOnOldDisksDeletesNoSnapshotThatWasKept` in `internal/lab/sim`, which failed without the fix.

**Cost** A schedule has up to twice its snapshots until the recovery is accepted.

We read what else deletes by itself. Stores and backups wait for the acceptance already. A pin's tasks are run again. A mirror deletes only copies at its destination, of which the right disks have the originals.
