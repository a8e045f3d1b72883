# The simulation expected another link count after a file's second rollback

**State** No bug.

**Seen** Seed 772438 of `TestFaults`: a file had two links, and the model said one.

**Cause** The test. Call 50 opened an empty file with `O_TRUNC`, and the mount was fenced before it had committed that. The loss was allowed, and was reported. The file kept the mtime of its creation.
But the model's states 49 and 50 look the same, and it carried on from the later. So at the next rollback it replaced the file, which the cluster rightly kept. A link and a second rollback made the difference show.

With nothing changed except that the model carries on from 49, the same calls all pass.

**Fix** If several states fit after a lost session, and they disagree on whether a file was rewritten, the renderer [writes it once more](../test-changes.md#two-mistakes-in-the-simulations-model).

**Test** `TestAWriteThatNoImageShowsIsMadeAgainAfterALostSession` in `internal/lab/sim`. The seed passes, but proves nothing now, since the change gives it other calls.

**Cost** None known.

**Attack** A second reader read `settle`. It runs after the judging of what survived, only where two states fit that disagree, and closes the file, so its write is confirmed. The old seed was not traced again.
