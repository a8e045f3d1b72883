# `up` waited for two minutes if only the first of two crews had lost its directories

**State** Fixed.

**Cause** It took any meta's cluster for proof that the timeline had one. It did not ask at all if some meta was already running.

**Fix** Only the timeline's crew counts, and `up` fails at once with the first meta's reason. It requests no founding while another meta has a cluster (`internal/local/founding.go`).

**Test** `TestUpFailsAtOnceIfTheFirstOfTwoCrewsIsEmpty` in `internal/lab/e2e` fails without the fix.
