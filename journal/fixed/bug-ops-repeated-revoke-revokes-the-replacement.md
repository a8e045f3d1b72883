# The advised repeat of a revocation revoked the replacement

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Cause** With most stores down, `credential revoke NAME` asked to be repeated. By then the name could be that of a new credential.

**Fix** The message and the changelog give the serial number. A name still stands for the one credential that has it and is not revoked.

**Test** `TestTheAdvisedRepeatOfARevocationSparesTheReplacement`. **Cost** None.
