# After a recovery, `status` said that clients were served while mounts waited

**State** Fixed.

**Found by** An independent tester of the stores' fixes (a model).

**Seen** With TLS and half of the stores down, changes hung, and `status` gave no reason.

**Cause** It did not know of [the wait for revocations](bug-recovery-forgets-a-revocation-until-a-store-joins.md).

**Fix** It names that wait while half of the stores or more are down.

**Test** `TestARevokedCredentialGetsNoSessionAfterAForcedRecovery` in `internal/lab/sim`, which fails without the fix.

**Cost** None.
