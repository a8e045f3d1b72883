# The tour in docs/supervisors.md failed at 23:00

**State** Fixed.

**Found by** An independent tester who played a studio (a model).

**Seen** `--when-complete` failed with "frames may be of several takes", so every later command of the page failed too.

**Cause** The page renders some frames twice, which the verdict has refused since it stopped guessing. No test ran the page.

**Fix** The page gives `--mixed`, and says why.

**Test** supervisors-tour.sh in `internal/lab/e2e/takes` reads the page, runs each command, and demands each line that the page shows, but for those with a time.
