# The console carried a snapshot over from one view into another

**State** Fixed.

**Kind** Wrong view. The page named the snapshot that it showed, but it was not the one that the user had chosen.

**Seen** `TestASupervisorReviewsHerShow` failed once in CI, after 93 s, and the message was not in the part of the log that we got. Of 24 runs on busy cores, one failed after 88 s, by the first cause below.
We found the second by reading, and made the test fail by it, after 87 s, by slowing one poll. Either fits CI's time, so we do not know which it met.

**Causes**
1. A click changes the address at once, and the page hears of that a little later. An answer about the old directory that came in between wrote that directory's snapshot into the new address.
   "Restore…" then offered an older snapshot than the newest.
2. A link held the whole view as it was when the link was drawn. The stores' links were drawn only every 3 s, so one could lead back to an earlier shot or snapshot.

**Fix** An answer counts only if the address is still the one that it was asked for. Every link carries its own changes, and takes the rest from the address when it is used. That replaced two special cases.

**Wrong guesses** A starved oiiotool, Chromium's handling of a bad certificate, and a survey cut short by the server's end. The first showed that a thumbnail was never tried again after a passing failure, which it now is.

**Test** That test now brings about both orders on purpose.
