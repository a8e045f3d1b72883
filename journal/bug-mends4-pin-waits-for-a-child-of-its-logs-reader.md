# pin never ends if its log's reader starts a process and then leaves

**State** Open.

**Known issue** Hang or false error, by an unusual program: `pin` never ends if its log's reader starts a process and then leaves.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** hang, in a narrow case. With `--take` it ends after the 3 s for leftovers.
- **Promise:** `pin` ends once its command and what that has left running have.
- **Needs:** a reader in `> >(...)` that starts a process in the background and exits while the task runs, as a log shipper that becomes a daemon does.
- **Showed:** 2 of 2 runs at 730ce292, as root, and 1 of 1 as a user. 0 of 1 controls. ebf2288e hangs too.

**Cause.** `supervisor.strangers` in `internal/pin/supervise.go` has only the children at the start. A stranger's orphan is adopted later, and counts as a leftover. It waits for the pipe that `pin` holds.

**Proposed fix.** Count only those children that are in the task's mount namespace, or supervise from a process that has no earlier children.

**Test** `internal/lab/e2e/reproducers/testdata/mends4-pin-waits-for-a-child-of-its-logs-reader`, which is expected to fail.
