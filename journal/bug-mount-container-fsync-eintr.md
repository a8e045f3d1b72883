# In a container, a harmless signal makes a stalled fsync and the following close fail

**State** Open.

**Kind** Wrong answer.

**Promise** "While servers are down, calls wait; they don't fail" (docs/semantics.md). The same paragraph admits the EINTR from `fsync`, but not that from `close`.

**Needs** A mount in its own pid namespace, a stall of 2 s, and any signal, even one with `SA_RESTART`. Timers and SIGCHLD are enough.

**Seen** Every time: both calls gave EINTR during a stall of 10 s. The same program on an ordinary mount waited and succeeded.

**Cause** The mount cannot tell a fatal signal from others there, and gives up after `blindGrace` (internal/mount/dying.go:71, :95). (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Don't give up for a caller that may be alive: a fault may cost time, but not a right answer. With that the reproducer passed.
The price is that killed callers then wait for the servers in `fsync` too (mount-container-killed-caller-hangs). EINTR from `close` is worse than it looks: see mount-close-says-eintr-for-lost-data.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/mount-container-fsync-eintr/run`. It is expected to fail.

**Known issue** On a mount in its own pid namespace, a harmless signal can make a stalled `fsync` give EINTR. Give the mount the host's pid namespace.
