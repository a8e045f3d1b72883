# A user's parallel commands get a false "permission denied"

**State** Fixed.

**Found by** An independent tester of heavy use (a model). Line numbers are those of ced2b657.

**Kind** Wrong answer (a false error). No data is harmed.

**Promise** S69 (commands obey ACLs, and so the mode; docs/acls.md) is the nearest. docs/security.md limits a user to 64 open diffs, but that limit gives EAGAIN. This error blames the mode or the credential.

**Needs** Plain use: a user who is not root has her rights through a supplementary group, and runs over 64 commands at once on one mount.

**Seen** 2 of 2 runs: 146 and 163 of 200 `snapshot diff` were refused, for a user in 20 groups. The control, 32 at a time, is right. An earlier form (128 commands, 6 groups) showed it in 1 of 2. Once, of 200 parallel `snapshot create`, 61 warned "permission denied" from the check of frames, and 86 had not ended after 30 s.

**Cause** internal/mount/access.go:55 drops a user's oldest proof of groups beyond 64. `take` (line 71) then returns no groups, and the request is judged without them. A proof that is dropped between two claims starts again with only the later groups. `exchange` (internal/mount/control/control.go:328) repeats only on `errUnproved`, and without a pause, so changes can keep pushing each other out.

**Fix** A command keeps its directory open while it proves. So a user may have one proof for each open directory, and 64 more, which killed commands have left. The mount also reads the groups of a caller that it can see.

**What was rejected** Counting the claims in the message and repeating. An earlier mount would refuse the new field.

**Test** `TestNoProofIsDroppedWhileItsCommandRuns`.

**Cost** None.
