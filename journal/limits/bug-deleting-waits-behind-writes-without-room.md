# A mount whose accepted writes have lost their room cannot delete

**State** A limit.

**Kind** Hangs and crashes.

**Promise** S25: deleting still works on a full cluster.

**Breaks** S25.

**Seen** By a second reader of [the fix of a full cluster](../fixed/bug-mount-full-cluster-loses-accepted-writes.md), which admits it. A client had reserved 8 MiB. Its stores restarted while it could not reach them, and another client filled them.
Its next `unlink` never returned. Nothing is lost, and other mounts can delete.

**Cause** Nothing may overtake a write in the log (B3), and the write may not be given up (B14). Room was not certain if a store restarted, since reservations were kept in memory. Nor is it if another program or repair takes the disk;
if many cut-off clients hold old allowances; or if an object is sent again uncharged, after a truncation, a restaging or a cut inside a long write. Stores through a mapping have no room until they are written back.

**Fix** A store keeps its reservations in the file `reserved`, and a grant waits until it is there (`internal/store/engine/recorded.go`). It waits for 250 ms at most, or a slow disk would stop all writing.
So a store that crashes during a slower sync still forgets that grant, as does one whose file is damaged.

Letting the deletion of a snapshot pass writes that have no room was built, and undone. It then returned without having committed that client's earlier writes, which every other change does (S2, S3).
The simulation's judge caught that (`TestFaults`, seed 52). A wait that another mount can end is the smaller harm.

The deletion of a file cannot pass a write to another file. Once it has returned, a snapshot must show it (B1), and so the earlier write too (B3). That write is only in the client's memory, and the snapshot may not wait for a client (B6).
Nor can the file's room be freed ahead of its name, since a snapshot without the write must still have the file. So B1, B3 and B6 win over S25 wherever the room is really gone, and no store can keep another program from taking it.
A deletion could pass the writes to its own file, if that lost its last name by it. That was not built: the file may be open, so its writes would stay in the log, ahead of the next deletion.
Nor were the smaller uncertainties above removed, for which the margin is there.

**Test** `TestDeletingWorksAfterTheStoresHaveRestartedUnderAReservation` in `client/room_faults_test.go` fails without the fix. There are also
`TestDeletingASnapshotWaitsForEarlierWritesThatHaveRoom`, and `TestAReservationSurvivesAPowerCutUntilItEnds` in `internal/store/engine`. `TestDeletingWaitsBehindAWriteWithoutRoomButWorksOnAnotherClient` pins the wait.

**Cost** A reservation that grows waits for two syncs at the stores, which grants share. That was not measured. A store rewrites the file once a second while its reservations change.
One that was given back while its store was down keeps its room for 45 s after the start.

**What is left** If a full cluster has no room for writes that a mount has accepted, as after another program has filled the disks, that mount cannot delete anything until it has. Delete through another mount.

**Attack** A second reader found no fault, mostly by reading. A grant cannot rely on a file that is being replaced by an older state. A stale reservation ends after its term, and meanwhile makes a new write wait.
A full or hung disk delays a grant by 250 ms, which is less than a client's least patience.

One run of `torture` (seed 1) broke the limit on delays: the removal of a whole tree took 10.5 s, just after the last fault. For 12 s every kind of call was slow on all three mounts, changes by 20 times and listings by 8, with no change of leader.
Even the load's own pauses between calls were 40% longer. That points to the shared machine, and does not prove it. The seed passed once with the file `reserved` and once without, and the file made no call slower.
A second look at its record found that those 12 s were also the refill of an emptied store. But writes that only enter the mount's memory were six times slower too, and no server logged a fault.
A store was emptied twice under the same load on eight cores (seed 970081), though on plain directories. The median rename stayed within 20%, and no removal took 3 s. So the refill alone does not explain it, and the cause is still not proved.

A fault that copies or damages a paused store's disk fails if a file goes meanwhile, and `Pause` waits only for the first thread. A program that did nothing but replace a file was paused 2,230 times, and none went.
