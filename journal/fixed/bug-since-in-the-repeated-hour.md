# `--since 02:30` takes the wrong time when summer time ends

**State** Fixed. [Accounting for every file](../accounting-for-every-file.md) has the rule behind the fix.

**Found by** An independent tester of the supervisors' tools (a model), by reading.

**Seen** In a unit test, the time came out an hour or a day too early, which lets older frames pass.

**Cause** Go picks either of two moments at which the clocks show the same.

**Fix** `parseMoment` takes the later one that is not in the future.

**Test** `TestSinceInTheHourThatRepeats` in internal/cli.

**Cost** None.
