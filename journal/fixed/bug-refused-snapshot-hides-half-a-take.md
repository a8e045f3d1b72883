# Half a take is safe after a snapshot that a guess refuses

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** A finished shot needed `--mixed` because [a task had crashed](bug-crashed-tasks-hide-half-a-take.md), and it got a snapshot. Then all the other frames were rendered again, and it was safe.

**Cause** An earlier snapshot was evidence only if the check passed it, so each false refusal threw a proof away.

**Fix** A snapshot that only its files' counts and sizes refuse is a doubtful base: it proves no take whole, but counts against a later one (`withDoubts`).
It may be from the middle of a take, though. So it does not count once all its older frames have been replaced, unless only a guess about crashes refused it.

**Cost** A whole take needs `--mixed` if its first frame crashed and was mended, and the only snapshot is from just then. It did before those guesses too.

**Test** crashed-takes.sh in internal/lab/e2e/mounts.
