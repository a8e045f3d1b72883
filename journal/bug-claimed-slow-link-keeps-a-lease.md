# A client that claims a slow link keeps a file from its next writer for 30 minutes

**State** Open.

**Kind** Security.

**Seen** In the simulation. A render node takes a file's lease, sends nothing, and says in each poll that it is sending. The next writer is still waiting after a minute, where S13 promises about 30 s.

**Cause** [The fix for a mount on a slow link](bug-recall-fences-a-mount-on-a-slow-link.md) takes the holder's word. That fix is kept, since the old bug lost accepted writes, and the brief's promise that a fault costs only time wins over S13.

**Fix** None yet, and none was tried. The stores know whether a session's bytes are arriving, and could vouch for it. A hostile holder could still trickle bytes, but would then pay for the time.

**Test** `TestAHolderThatOnlyClaimsToBeSendingLosesItsLease` in `internal/lab/hostile/recalls_test.go`. It is expected to fail.

**Known issue** A client on a slow link, or a hostile one that claims to be, can keep a file from its next writer for up to 30 minutes. `realmfs clients fence` ends the wait.

**Attack**
