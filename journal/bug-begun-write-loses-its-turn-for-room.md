# On a full cluster, the rest of a write through a mount waited behind new writes

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** By a second reader of [the fix that lets such a write ask first](bug-waiting-for-room-costs-a-fence.md), in simulation, with a `Write.StepAside` whose return takes a microsecond.
Behind 40 new writes that were being refused, 11 pieces took 16 s. If others wait for such a write, that is enough for a short count. It was not tried on a real mount.

**Cause** A mount takes its own locks again after each wait for room, and `Client.mu` is free meanwhile. The write no longer counted as waiting by then, so a new one took the turn.

**Fix** A write that has begun asks as soon as it has the turn, and takes its locks afterwards. The limit on keeping others waiting is checked between any two waits, as before.

**Test** `TestAWriteThatHasBegunKeepsItsTurnWhileItTakesItsLocksAgain` in `client/room_faults_test.go`. The pieces take 16 s without the fix, and 3 s with it.

**Cost** None measured.

**Attack** None yet.
