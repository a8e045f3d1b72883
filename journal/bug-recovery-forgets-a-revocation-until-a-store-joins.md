# A forced recovery forgets a revocation until a store has joined

**State** Partly fixed: for mounts and the library, but not for calls that need no session.

**Found by** A known limit, which an independent reviewer (a model) judged to have a fix.

**Seen** With the timeline on old disks and the stores down, sessions are opened while the credential is not listed as revoked. The stores refuse it throughout, so it reads names but no file data.

**Cause** The timeline gets lost revocations back from the stores' notes only as they join.

**Fix** After a recovery, only a server's credential gets a session until most stores have joined or been removed. A revocation is confirmed only once most stores have it.

**Test** `TestARevokedCredentialGetsNoSessionAfterAForcedRecovery` in `internal/lab/sim`, which fails without the fix.

**Cost** With TLS, mounts wait for those stores.

**What is left** An administrator's commands need no session, nor does a lookup by a program of one's own. The metas cannot refuse all administrators meanwhile, since one may have to remove the dead stores.
`TestARevocationHoldsFromTheEndOfAForcedRecovery` is expected to fail.
