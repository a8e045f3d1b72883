# A hostile writer can reserve all the room, and write nothing

**State** Fixed.

**Kind** Security.

**Breaks** S25.

**Seen** By a second reader of [the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md). A render credential opened 16 sessions, and reserved 4 GiB for each on stores of 64 GiB. The owner's save to the empty cluster waited until those sessions were fenced.
By the code, an attacker that keeps them alive gives every write ENOSPC after 90 s, and holds up repair. It could always fill the disks, but that took time, and `status` showed it. No data is lost.

**Cause** A store bounds the reservation of each session, and a credential may have 16,384 of them. It believes a caller who says that the bytes are accepted already, and so gives away its margin.
The pass of a session that ended without a fence stays good, so the table of 65,536 reservations can be filled too.

**Fix** Each reservation counts against its caller's credential. Of the room that other credentials leave, less one more margin, a credential must leave half unreserved, whatever need it claims (`store/engine/reserve.go`).
So the bound vanishes as a store fills, and a farm on one credential still fills it to the brim. A credential also gets no more places in the table than it leaves free. A renewal is never refused. Servers and administrators have no bound.
The allowances are still shared out by session. They take no room from anybody, so many sessions only make others reserve sooner, while a share for each credential would give a farm as little as one artist.
What remains is what a writer could do anyway by filling the disks: it can keep others from half of the free room, and from all of it once about three margins are left. It can also use up the share of a credential that it shares.

**Test** `TestAClientCannotReserveAllTheRoom` and `TestAFarmSavesBesideAClientThatHoldsAllThatItMayReserve` in `internal/lab/hostile` fail without the fix. `TestOnePayerLeavesRoomAndPlacesForOthers` in `internal/store/engine` has the table, and
`TestAFarmOnOneCredentialGetsENOSPCOnlyWhenTheClusterIsFull` in `client` the honest farm.

**Cost** A farm whose unsent writes come to half of a store's free room waits for them to land, where it did at all of it. No format has changed.

**Attack** A second reader ran ten farms in simulation, with and without the bound: 6 to 36 nodes on one or two credentials, with writes of several pieces, on links down to 128 KiB/s, saving more than one share.
None got ENOSPC or a short count, or lost a write. The worst took 96 s where it had taken 64. By the code, a write still gets ENOSPC if its farm's share stays used up for 90 s, where that took all the room before.
One long write did get [a wrong ENOSPC](bug-long-write-exceeds-its-share.md), which is fixed. No bound applies now below 2 GiB of room, so the test in `client` no longer meets it.
Hostile credentials halve the room in turn: eight reserved all of 512 GiB. docs/security.md says so.
