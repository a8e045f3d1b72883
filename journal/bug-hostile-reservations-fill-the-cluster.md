# A hostile writer can reserve all the room, and write nothing

**State** Open.

**Kind** Security.

**Breaks** S25.

**Seen** By a second reader of [the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md). A render credential opened 16 sessions, and reserved 4 GiB for each on stores of 64 GiB. The owner's save to the empty cluster waited until those sessions were fenced.
By the code, an attacker that keeps them alive gives every write ENOSPC after 90 s, and holds up repair. It could always fill the disks, but that took time, and `status` showed it. No data is lost.

**Cause** A store bounds the reservation of each session, and a credential may have 16,384 of them. It believes a caller who says that the bytes are accepted already, and so gives away its margin.
The pass of a session that ended without a fence stays good, so the table of 65,536 reservations can be filled too.

**Fix** None was tried. A bound for each credential must not refuse a farm whose nodes all share one, and the allowances, which are shared out by session, need the same.

**Test** `TestAClientCannotReserveAllTheRoom` in `internal/lab/hostile` is expected to fail.

**Cost** None.

**Known issue** A hostile client that may write can reserve all the stores' room without sending data, so that others' writes wait and then get ENOSPC. Revoke its credential, and the room is back within 45 s.

**Attack** None yet.
