# On a full cluster, the rest of a write through a mount waited behind new writes

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** By a second reader of [the fix that lets such a write ask first](bug-waiting-for-room-costs-a-fence.md), in simulation, with a `Write.StepAside` whose return takes a microsecond.
Behind 40 new writes that were being refused, 11 pieces took 16 s. If others wait for such a write, that is enough for a short count. It was not tried on a real mount.

**Cause** A mount takes its own locks again after each wait for room, and `Client.mu` is free meanwhile. The write no longer counted as waiting by then, so a new one took the turn.

**Fix** A write that has begun asks as soon as it has the turn, and takes its locks afterwards. The limit on keeping others waiting is checked between any two waits, as before.

**Test** `TestAWriteThatHasBegunKeepsItsTurnWhileItTakesItsLocksAgain` in `client/room_faults_test.go`. The pieces take 16 s without the fix, and 3 s with it.

**Cost** None measured.

**Attack** A third reader found no fault, by reading. A session that ends, an interruption and the limit on keeping others waiting each end the inner loop. A new write that asks while the locks are being taken again
leaves the granted room alone. A write-back may use it, and the write then asks first again. The test fails without the loop (16 s). It was not tried on a real mount.
