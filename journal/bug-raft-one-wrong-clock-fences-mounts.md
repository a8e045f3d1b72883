# One meta with a wrong clock fences every mount whose credential can expire, and status says healthy

**State** Open.

**Kind** Broken promise: a fault of one node gives errors, and loses unconfirmed writes.

**Promise** docs/semantics.md: "While servers are down, calls wait; they don't fail", and a client that is not silent for 30 s loses nothing. docs/security.md says that
a credential expires "by the clock of each node", but also that a node treats a server that it cannot trust as one that is down.

**Needs** TLS, mounts with a `--valid` credential, and one meta whose clock is ahead by more than the time that is left. Near the end of the term, hours are enough.

**Seen** On real processes, with one meta of three 60 days ahead. The mount lost its session, the open frame gave EIO, and a new file gave "Key has expired".
The cluster called itself healthy, and that meta went on leading. With `DAYS=0` the same restart does no harm.

**Cause** internal/wire/transport/transport.go:213 turns one server's verdict "expired" into FENCED, which is final, and client/session.go:160 and :175 act on it at once.
Nothing compares the servers' clocks. By the code, a store's verdict is final for a write too (client/internal/stores/stage.go:159). (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. If the client's own clock says that its credential is valid, take "expired" for UNAVAILABLE. And let the metas compare clocks in their batches, so that one which is
far from the majority hands its groups over and shows in `status`. The trap: the first change alone only turns the error into a wait, and after 30 s into a fence.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/raft-one-wrong-clock-fences-mounts/run`. It is expected to fail.

**Known issue** One meta whose clock is past a credential's end fences the mounts that use it. Keep the clocks right, and renew credentials early.
