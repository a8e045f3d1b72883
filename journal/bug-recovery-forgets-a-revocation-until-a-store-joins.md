# A forced recovery forgets a revocation until a store has joined

**State** Open.

**Found by** A known limit, which an independent reviewer (a model) judged to have a fix.

**Seen** With the timeline on old disks and the stores down, sessions are opened while the credential is not listed as revoked. The stores refuse it throughout, so it reads names but no file data.

**Cause** The timeline gets lost revocations back from the stores' notes only as they join.

**Fix** Not tried. Open no session in a new era before as many stores have joined as a restore asks.

**Test** `TestARevocationHoldsFromTheEndOfAForcedRecovery` in `internal/lab/sim`. It is expected to fail.
