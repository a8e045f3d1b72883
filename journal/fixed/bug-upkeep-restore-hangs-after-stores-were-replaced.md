# After a restore with other stores, mounts waited and nothing said why

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** With TLS, half of the restored map was gone for good. `status` did not say that clients wait, and `stores remove` blamed a shard.

**Cause** Until most stores have joined, [only a server's credential is served](bug-recovery-forgets-a-revocation-until-a-store-joins.md). `status` said so only after a forced recovery, and the removal failed at a shard before the timeline could explain.

**Fix** That wait is a trouble of its own. The removal gives the timeline's reason, and the guide to backups has the step.

**Test** The tester's script, in `internal/lab/e2e/reproducers/testdata/fixed`, is run by hand. `TestARevokedCredentialGetsNoSessionAfterAForcedRecovery` demands the trouble.

**Cost** None.
