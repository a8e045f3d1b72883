# A mount whose accepted writes have lost their room cannot delete

**State** Open.

**Kind** Hangs and crashes.

**Promise** S25: deleting still works on a full cluster.

**Breaks** S25.

**Seen** By a second reader of [the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md), which admits it. A client had reserved 8 MiB. Its stores restarted while it could not reach them, and another client filled them.
Its next `unlink` never returned. Nothing is lost, and other mounts can delete.

**Cause** Nothing may overtake a write in the log (B3), and the write may not be given up (B14). Room is not certain if a store restarts, since reservations are kept in memory; if another program or repair takes the disk;
if many cut-off clients hold old allowances; or if an object is sent again uncharged, after a truncation, a restaging or a cut inside a long write. Stores through a mapping have no room until they are written back.

**Fix** None was tried. Against another program, and for mappings, none is possible while B3 and B14 hold. A store could keep its reservations on disk, at the price of a sync for each.

**Test** `TestDeletingWorksAfterTheStoresHaveForgottenAReservation` in `client/room_faults_test.go` is expected to fail.

**Cost** None.

**Known issue** If a full cluster has no room for writes that a mount has accepted, as after another program has filled the disks or the stores have restarted, that mount's deletions wait too. Delete through another mount.

**Attack** None yet.
