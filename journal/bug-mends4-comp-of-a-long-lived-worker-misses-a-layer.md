# A comp by a process that serves many tasks misses a running layer, and its snapshot is safe for good

**State** Open.

**Known issue** Wrong answer, by plain use: A comp by a process that serves many tasks can be safe without a running layer's frames.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** wrong answer. `take wait` succeeds, and the take's snapshot stays "Safe to review" for good, though a frame lacks its layer. The live tree turns outdated only when the worker ends.
- **Promise:** docs/takes.md: "A task then fails if it opens a frame that the other take has yet to deliver, or looks for one that is missing", and "Run many tasks in one process". The manual's exception for layers "rendered side by side" fits this comp too, but the mount has seen the miss.
- **Needs:** plain use, no fault. The layer and the comp both have the shot as their input. The comp begins early, in a process that serves many tasks, and `take accept` is run while that lives.
- **Showed:** 2 of 2 runs at 730ce292, 0 of 1 controls (the worker ends first). ebf2288e has it too.

**Cause.** A running task has no record. `changedIn` in `internal/take/unrecorded.go` excuses an awaited take if `isPeerOf` holds, and so does `ranBeside`. Those cannot tell a comp from a layer.

**Proposed fix.** Let the mount fail or spoil a task as soon as it opens or misses an awaited frame, by putting `Awaited` in its plan. Or have `take accept` fetch the running task's list and record it.

**Test** `internal/lab/e2e/reproducers/testdata/mends4-comp-of-a-long-lived-worker-misses-a-layer`, which is expected to fail.
