# A mapping that began just after a fence got EBUSY from its close

**State** Fixed.

**Kind** Wrong answers.

**Seen** In `realmfs torture --rounds clients,wake --seed 3 --tasks --scenarios --tls`. A program mapped a file 50 ms after its mount had heard of a fence, and a rollback followed. The save ended with EBUSY, where S38 promises ESTALE.

**Cause** Without a session the client let a mapping begin with no mark, so the rollback did not know of it. The write-back then asked for a lease in the frozen tree.

**Fix** A new mapping waits for the next session, unless the client is stuck. That case has [a fix of its own](bug-limit-stuck-mapping-writes-into-rollback.md).

**Test** `TestAMappingThatBeginsJustAfterAFenceWaitsForTheNextSession`. It fails without the fix.
