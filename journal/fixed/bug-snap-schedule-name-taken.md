# A render node can stop a schedule from ever taking a snapshot, by taking its names first

**State** Fixed.

**Kind** Security, and a broken promise.

**Promise** supervisors.md: a schedule snapshots every sequence in each period. security.md keeps schedules from the role `render`. It admits that a client "can take the name that a schedule will want", but not that this ends the safety net.

**Needs** No fault. A credential with the role `render` takes one snapshot for each second of the time to be covered, called `auto-YYYY-MM-DD-HHMMSS`. A night is 43,200. It does not happen by accident.

**Seen** In the simulation, every time. A schedule that is due each minute saves a new frame 0 times in 5 minutes, against 5 times in the control. Only the leader's log warns.
`.snap` meanwhile shows snapshots with just the expected names, and they hold the state from before the night's work. The node can then delete that work, and no snapshot has it.

**Cause** internal/snapshot/schedule/clock.go:159 makes the name from the time alone. internal/meta/timeline/holds_schedules.go:104-106 refuses the whole chore on EEXIST, so nothing expires either.
The retry after 5 s (clock.go:83) uses the name of its own second, which is taken too. (Line numbers are those of 34e1abb.)

**Fix** The timeline chooses the name as it applies the chore. If somebody else has the usual one, it adds the nanoseconds of the command, which nobody can foresee, and counts on from there if it must.
A name with the sequence was not taken, since a hostile node could take a long run of those, and one command would have to try them all.

Names of that form are not reserved. They can be taken before a schedule is added, and a studio's own scripts may use them. `snapshot list` says which snapshots a schedule took.

**Test** `TestScheduleCannotBeStoppedByARenderNode` in `internal/lab/sim/schedule_names_test.go`, which fails without the fix. The original reproducer says "right" once that file, whose names it shares, is put aside.

**Cost** One more lookup for each scheduled snapshot.

**Attack** A second reader saw the test fail without the fix. By the code the longer name always fits, and expiry goes by the schedule's id, not by names. A chore that is repeated after it has stepped aside takes one snapshot too many, which expires like the others.
