# A whole second take is mixed if the first began with smaller frames

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** The first take faded in and the second did not. Nothing crashed, but `--when-complete` waited until its timeout.

**Cause** [`mixtureByMends`](bug-crashed-tasks-hide-half-a-take.md) took a small predecessor for a damaged one, and asked no snapshot.

**Fix** That part is deleted. A predecessor was damaged only if it was unfinished, or a snapshot shows it.

**Cost** `1 2 3 cut:4 4 / 1 2 3` is [safe again](bug-user-whole-second-take-stays-mixed.md) if frame 4 was cut short but closed, and no snapshot has it or the whole take. A copy has no such snapshot, so crashed-takes.sh now checks that copy with a killed task.

**Test** `TestHalfATakeThatEvensOutMendedFrames`.
