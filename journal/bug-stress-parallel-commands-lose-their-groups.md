# A user's parallel commands get a false "permission denied"

**State** Open.

**Found by** An independent tester of heavy use (a model). Line numbers are those of ced2b657.


**Kind** Wrong answer (a false error). No data is harmed.

**Promise** S69 (commands obey ACLs, and so the mode; docs/acls.md) is the nearest. docs/security.md limits a user to 64 open diffs, but that limit gives EAGAIN. This error blames the mode or the credential.

**Needs** Plain use: a user who is not root has her rights through a supplementary group, and runs over 64 commands at once on one mount.

**Seen** 2 of 2 runs: 146 and 163 of 200 `snapshot diff` were refused, for a user in 20 groups. The control, 32 at a time, is right. An earlier form (128 commands, 6 groups) showed it in 1 of 2. Once, of 200 parallel `snapshot create`, 61 warned "permission denied" from the check of frames, and 86 had not ended after 30 s.

**Cause** internal/mount/access.go:55 drops a user's oldest proof of groups beyond 64. `take` (line 71) then returns no groups, and the request is judged without them. A proof that is dropped between two claims starts again with only the later groups. `exchange` (internal/mount/control/control.go:328) repeats only on `errUnproved`, and without a pause, so changes can keep pushing each other out.

**Proposed fix** Not tried. Tie a proof to the caller's open directory. Or have the message count its claims, answer `errUnproved` if any is missing, and repeat with a backoff. Raising `maxProofs` passes the script and leaves the bug. `Task.Pin` (internal/mount/control/task.go:108) proves in the same way.

**Test** `TestReproducers/stress-parallel-commands-lose-their-groups`, which is expected to fail.
