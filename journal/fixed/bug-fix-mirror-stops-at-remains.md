# A mirror stopped for good at the remains of a snapshot

**State** Fixed.

**Kind** Hang. The fix that keeps a snapshot's remains through a recovery caused it, and no release had it.

**Found by** An independent tester of that fix (a model).

**Seen** After a forced recovery that lost a part of a snapshot which had not been sent, no later snapshot reached the second site. The mirror held the remains, so they could not be deleted.

**Cause** The mirror took remains for a snapshot like any other, though they can be neither read whole nor compared.

**Fix** The mirror skips remains, `sync` refuses them, and neither takes them as a base. Their copy still shows whether the destination has changed, and `--keep` spares it while the remains exist.

**Test** `TestRemainsAreNeitherSentNorABase` and `TestTheWholeCopyOfRemainsDoesNotExpire`.

**Cost** If no whole snapshot is left on both sides, the next transfer compares all contents.
