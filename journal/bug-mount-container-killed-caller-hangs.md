# In a container, a killed caller stays until the servers are back

**State** Open.

**Kind** Hang, for as long as an outage lasts. No answer is wrong.

**Promise** "A signal that kills the caller ends the wait within a second" (docs/semantics.md). The same paragraph admits this.

**Needs** A mount in its own pid namespace, and an outage.

**Seen** Every time: `mkdir` was in state D 8 s after SIGKILL. On an ordinary mount it ended.

**Cause** The kernel names such callers 0 and reports every signal alike, so `isDying` cannot work (internal/mount/dying.go:37, :64). (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. The sound cure is to give the mount the host's pid namespace, and to warn at its start if it lacks that.
Without it, a request by path that has changed nothing yet can be answered with ESTALE after an interrupt. The kernel repeats the call once for a living caller, and a dying one leaves the repeat while that is still queued.
That works only once for each call, and not for a change that is in the log. The trap is EINTR for everybody, which makes living programs fail. Not tried.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/mount-container-killed-caller-hangs/run`. It is expected to fail.

**Known issue** On a mount in its own pid namespace, a killed program stays until the servers are back. Give the mount the host's pid namespace.
