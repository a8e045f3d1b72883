# In a container, a harmless signal makes a stalled fsync and the following close fail

**State** Fixed.

**Kind** Wrong answer.

**Promise** "While servers are down, calls wait; they don't fail" (docs/semantics.md). The same paragraph admits the EINTR from `fsync`, but not that from `close`.

**Needs** A mount in its own pid namespace, a stall of 2 s, and any signal, even one with `SA_RESTART`. Timers and SIGCHLD are enough.

**Seen** Every time: both calls gave EINTR during a stall of 10 s. The same program on an ordinary mount waited and succeeded.

**Cause** The mount cannot tell a fatal signal from others there, and gives up after `blindGrace` (internal/mount/dying.go:71, :95). (Line numbers are those of 34e1abb.)

**Fix** The giving up is deleted, for `fsync`, for locks and for the `close` after them. A caller that the mount cannot see may be alive, so it waits for the servers. A signal still ends a wait for another's lock.
Two promises conflict here, and the card's wins: a fault may cost time, but never a right answer (B12).

**Test** `TestASignalEndsNoStalledSaveInAContainer` in `internal/lab/e2e/mounts/waits_test.go`, which fails without the fix. The original reproducer passes unchanged.

**Cost** On such a mount, a caller that is killed in `fsync` or in a lock request [now waits for the servers too](bug-mount-container-killed-caller-hangs.md).

**Attack** A second reader read the change, and agrees that the old bug was worse. It failed the saves of living programs in any stall of 2 s. The new wait holds only a program that has been killed, ends with the outage, and was already there for every other call.
