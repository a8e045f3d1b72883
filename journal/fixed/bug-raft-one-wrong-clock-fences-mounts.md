# One meta with a wrong clock fences every mount whose credential can expire, and status says healthy

**State** Fixed.

**Kind** Broken promise: a fault of one node gives errors, and loses unconfirmed writes.

**Promise** docs/semantics.md: "While servers are down, calls wait; they don't fail", and a client that is not silent for 30 s loses nothing. docs/security.md says that
a credential expires "by the clock of each node", but also that a node treats a server that it cannot trust as one that is down.

**Needs** TLS, mounts with a `--valid` credential, and one meta whose clock is ahead by more than the time that is left. Near the end of the term, hours are enough.

**Seen** On real processes, with one meta of three 60 days ahead. The mount lost its session, the open frame gave EIO, and a new file gave "Key has expired".
The cluster called itself healthy, and that meta went on leading. With `DAYS=0` the same restart does no harm.

**Cause** internal/wire/transport/transport.go:213 turns one server's verdict "expired" into FENCED, which is final, and client/session.go:160 and :175 act on it at once.
Nothing compares the servers' clocks. By the code, a store's verdict is final for a write too (client/internal/stores/stage.go:159). (Line numbers are those of 34e1abb.)

**Fix** A meta or a store whose own clock says that a client's credential has expired asks up to five other metas for the time, and goes by their median (`internal/wire/transport/clock.go`). So it goes on serving the client, and logs that its clock is ahead.
If none answers, it gives no verdict, and the client tries again. A clock that is behind prolongs no credential at another node. A lone meta has nobody to ask, and goes by its own clock.
`realmfs status` still does not compare clocks.

**Test** `TestNoSingleClockExpiresACredentialOrProlongsIt`. The original reproducer passes unchanged.

**Cost** One new call, which older servers do not answer. A connection with a credential that seems expired waits for one round trip, or for 1 s if a meta is paused. The answer is kept for 1 s.

**Attack** A second reader ran the original reproducer, and a copy in which two stores of three had the wrong clock instead. The mount carried on in both.
A clock that jumps, and servers whose own credentials expire, were only read: the first closes no connection for good, and the second is no final verdict.
