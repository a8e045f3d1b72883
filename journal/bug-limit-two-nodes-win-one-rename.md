# Two nodes both win the same claim by `rename`

**State** Open.

**Found by** An independent tester of the known limits (a model). Line numbers are those of ced2b657.

Two mounts rename `todo.N` to `doing.N` at once, and both succeed. So a job would run twice.

**Kind** Wrong answer.

**Promise** S7 and S46 (docs/semantics.md): a container's mount gives the same answers.

**Needs** No fault. One mount has its own pid namespace, and within the last 10 s has opened again an open file that another mount renamed, such as a rotated log.

**Seen** 2 of 2 runs: 54 of 338 claims, and 45 of 297. The control, in the host's pid namespace, had 0 of 265.

**Cause** All hidden callers are thread 0, so `mayBeSecondWalk` (internal/mount/lookup.go:89) holds for everybody. Both names then get one node, and the kernel reports success without asking.

**Proposed fix** Never skip the check for a moved file for a hidden caller, at the price of a rare ESTALE from `open`. Or refuse such mounts. Not tried. Keying the exemption by file would pass the script, and leave a job file that is itself opened. By the code, a visible thread also stays exempt for 10 s if its second walk ends in ENOENT.

**Test** `TestReproducers/limit-two-nodes-win-one-rename`, which is expected to fail.
