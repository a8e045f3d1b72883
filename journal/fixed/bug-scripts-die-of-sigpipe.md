# A test script sometimes exited with 141

**State** Fixed.

**Seen** `TestMounts/private-pasts` failed now and then, with nothing wrong.

**Cause** `grep -q` leaves at its first match. If the command before it still writes, that gets SIGPIPE, and `pipefail` makes it the pipe's status.

**Fix** No such pipe's reader leaves early now, in seven scripts of the mounts' tests, the controls of three reproducers, and `scripts/cephfs`, `old-kernel` and `capped-link`.
The reproducers' other pipes into `head` or `grep -m` remain, since nothing uses their status. The three in `scripts/` were not run.

**Test** `TestNoScriptLeavesAPipeEarly` in `internal/lab/e2e/mounts` refuses such a pipe. It fails on the old scripts.

**Cost** None known.

**Attack** A second reader read each changed pipe. All keep their patterns and their exit codes.
