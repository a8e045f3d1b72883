# Any local user can make everybody's first `realmfs up` hang

**State** Open.

**Kind** Security (denial of service), on one machine only.

**Promise** docs/security.md, "Other users of a machine", and the README's one command to start a cluster.

**Needs** An account on the machine, and `flock /tmp/realmfs-ports sleep inf`. Another user's `up` that is stopped at the wrong moment does the same. Clusters that already have their ports are not affected.

**Seen** Every time. Root's `up` printed nothing for 40 s, ignored SIGTERM, and had to be killed.

**Cause** `claimPorts` (internal/local/ports.go:52) takes a blocking `flock` (:116) on a directory that all users can open, with no limit and no context. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Do without the lock: making the symbolic link is atomic, so try it, and go on to another block at EEXIST. Not tried.
The trap: a user can also claim every block with links of their own. So fall back to ports that are merely free.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/leads-any-user-stalls-up/run`. It is expected to fail.

**Known issue** Any local user can make a first `realmfs up` hang, with a lock. Set `TMPDIR` to a directory of your own.
