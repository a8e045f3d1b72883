# After a credential's renewal, `remount` is always refused, and a killed mount's files stay busy

**State** Fixed.

**Found by** An independent tester of the clients (a model). Line numbers are those of ced2b657.

**Kind** other broken promises.

**Promise** O33 and O19 (a mount is upgraded in place) with T15. S58: the files of a mount that is killed and started again can be rewritten at once.

**Needs** plain use: one renewal, as in docs/credentials.md, at any time in the mount's life.

**Seen** 2 of 2, and once by hand. `remount` says "using the session: permission denied", so that node can be upgraded only by unmounting it. After a kill and a restart the next writer waited for 30 and 31 s. The control renews nothing.

**Cause** passes are bound to the serial with which the process started (internal/credential/renewal.go), and only that process has the first key. The next program loads just the new file (client/client.go:183), so `guardSession` (internal/meta/timeline/guard.go) refuses both `Successor.Check` and `EndDeadSession`.

**Fix** A remount hands over the first credential and the present one. From level 3 on, the next program can also report its release under the renewed one.
A restarted mount may end a session if it shows that session's pass and has the same limits.

**Test** `TestARenewedMountCanBeRemountedAndRestarted`. The reproducer says "right".

**Cost** The state of a remount, which is only in memory, now has the keys. ced2b657 hands over none, so a mount of it that has taken up a renewal must be mounted anew.
