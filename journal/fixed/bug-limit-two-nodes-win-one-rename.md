# Two nodes both win the same claim by `rename`

**State** Fixed.

**Found by** An independent tester of the known limits (a model). Line numbers are those of ced2b657.

Two mounts rename `todo.N` to `doing.N` at once, and both succeed. So a job would run twice.

**Kind** Wrong answer.

**Promise** S7 and S46 (docs/semantics.md): a container's mount gives the same answers.

**Needs** No fault. One mount has its own pid namespace, and within the last 10 s has opened again an open file that another mount renamed, such as a rotated log.

**Seen** 2 of 2 runs: 54 of 338 claims, and 45 of 297. The control, in the host's pid namespace, had 0 of 265.

**Cause** All hidden callers are thread 0, so `mayBeSecondWalk` (internal/mount/lookup.go:89) holds for everybody. Both names then get one node, and the kernel reports success without asking.

**Fix** A lookup that may be a rename's never skips the check for a move (`mayBeRenamesTarget`). That is every lookup of a hidden caller, and of a visible thread whose second walk has ended without an open.
A thread that is visible but cannot be traced is checked once it has found one file under two names, as a rename must. A file whose write waits for another mount skipped the check too.

**Test** `TestOnlyOneContainerWinsARename`. The reproducer says "right".

**Cost** In a container, opening a file that is open there can give ESTALE if others rename it twice during the call.
