# `realmfs pin ... > >(tee log)` never ends

**State** Open.

**Known issue** Hang or false error, by plain use: `realmfs pin ... > >(tee log)` never ends.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** hang. The frame is rendered, and the task keeps its slot and its pins until somebody kills it.
- **Promise:** N7: `pin` waits for "its command's processes", and exits with the command's status.
- **Needs:** plain use: bash's process substitution, the usual way to log a task and keep its exit status. `exec > >(tee log)` at the top of the wrapper in docs/pin.md has the same shape.
- **Showed:** in 3 of 3 runs at ebf2288e, and in 0 of 1 with `CONTROL=1`, which uses `| tee`.

Bash forks `tee` from the process that then becomes `realmfs pin`. `pin` says that it is "waiting for the processes that it left behind", and names `tee`, which waits for `pin` to close its output.

**Cause.** `internal/pin/supervise.go:102` waits for every child, and `leftovers` lists and signals every child. `internal/pin/pin.go:58` says "The process must have no other children", but nothing sees to that, and no document says it.

**Proposed fix.** Supervise from a fresh child process, or note the children that exist before the command starts, and neither wait for those nor signal them.

**Test** `internal/lab/e2e/reproducers/testdata/connector-pin-waits-for-its-own-log-pipe`, which is expected to fail.
