# Any user could keep a restarted mount from ending its predecessor's session

**State** Fixed.

**Found by** An independent tester of the guards of access (a model), by reading.

**Seen** With `/dev/shm/realmfs-sessions-0` taken, root's mounts recorded no session. A killed mount's files would then stay busy for 30 s, against S58.

**Cause** The directory had a fixed name, in a place where all may write.

**Fix** Its name has a random end. A mount looks in every directory with that beginning which only its own user can change, and that includes the former one.

**Test** `TestATakenNameKeepsNoMountFromFindingItsPredecessor`.

**Cost** None.
