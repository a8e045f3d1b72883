# `realmfs pin ... > >(tee log)` never ends

**State** Fixed.

**Seen** The command had ended, and `pin` waited for `tee`, which waited for `pin` to close its output.

**Found by** An independent tester of the connectors (a model).

**Cause** Bash forks `tee` from the process that then becomes `realmfs pin`, which waited for all its children.

**Fix** It notes the children that it has before the command starts, and neither waits for those nor signals them. To supervise from a fresh process would have cost every task a start.

**Cost** A look through `/proc`, only if there are such children. What one of them orphans while the task runs is still waited for.

**Test** `testdata/pin.sh` in `internal/lab/e2e/mounts`.
