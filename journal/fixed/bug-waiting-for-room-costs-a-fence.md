# A long write that waited for room again and again got its mount fenced, or was cut short needlessly

**State** Fixed.

**Kind** Lost data.

**Seen** By a second reader of [the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md), in simulation. Each piece of one `write` was refused at first, and found room 2 s later. Another client wanted that file, or any other of the mount's,
and after 30 s the session was fenced and its accepted writes were lost. Also, the rest of a write took 1.5 s a piece behind 40 new writes that were being refused, and it got ENOSPC
with the margins free if one full store had died, or if another write of the mount had just been refused.

**Cause** The limit on waiting held for each piece, and did not count the wait for the log or for the turn to ask. The silence of a full store counted as a refusal. A refused write gave back the room that a begun one relied on.

**Fix** A write that has begun asks first, and keeps its room when a new one is refused. Two stores' margins are enough for it if the third is silent. Once it has kept others waiting for 8 s in all while room is scarce, it returns a short count.

**Test** `TestAWriteThatWaitsForRoomAgainAndAgainCostsNoFence`, `TestAWriteThatHasBegunAsksForRoomBeforeThoseThatHaveNot`, `TestAWriteThatHasBegunIsFinishedThoughAFullStoreDies` and
`TestAWriteThatHasBegunKeepsItsRoomWhenAnotherIsRefused` in `client/room_faults_test.go`. They failed without the fix.

**Cost** On a full cluster, whoever wants the file of a long write waits for up to 8 s more. A write that the mount cannot watch returns short after 8 s without room, where it had 15 s for each piece.

**Attack** A second reader broke one part: on a mount, a write that had begun [lost its turn to new ones](bug-begun-write-loses-its-turn-for-room.md). That is fixed.
Run in simulation, and not kept as tests: with one of three full stores paused and the lease wanted, each piece took 0.4 s and was accepted, and no session was lost.
Also 200 write-backs waited behind six begun writes while all room was refused for 5 s, and all were accepted within 8 s. The kernel's limit of 128 was not tried, since that needs a mount.
Only read: `awaitTurnLocked` (no lost wake-up was found), and `kept` (what is kept is also asked for, and survives a refusal). A write-back waits for as long as begun writes keep asking, which their lengths bound.
Also only read: the evening out of a full cluster. Each move lowers the sum of load²/capacity and adds no neighbour, so it neither flaps nor narrows a group. But each round may take half of what is left of the newcomer's margin.
