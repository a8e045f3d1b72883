# After a credential's renewal, `remount` is always refused, and a killed mount's files stay busy

**State** Open.

**Found by** An independent tester of the clients (a model). Line numbers are those of ced2b657.


**Kind** other broken promises.

**Promise** O33 and O19 (a mount is upgraded in place) with T15. S58: the files of a mount that is killed and started again can be rewritten at once.

**Needs** plain use: one renewal, as in docs/credentials.md, at any time in the mount's life.

**Seen** 2 of 2, and once by hand. `remount` says "using the session: permission denied", so that node can be upgraded only by unmounting it. After a kill and a restart the next writer waited for 30 and 31 s. The control renews nothing.

**Cause** passes are bound to the serial with which the process started (internal/credential/renewal.go), and only that process has the first key. The next program loads just the new file (client/client.go:183), so `guardSession` (internal/meta/timeline/guard.go) refuses both `Successor.Check` and `EndDeadSession`.

**Proposed fix** (not tried): hand the first credential over in a remount's state. For the restart, keep the endorsement in the session file, or let a holder with the same limits who shows the pass end that session.

**Test** `TestReproducers/client-renewal-breaks-remount-and-restart`, which is expected to fail.
