# The console's list gave a false all-clear

**State** Fixed.

**Found by** An independent tester (a model), in Chromium.

**Seen** The filter "not ready" said "No shot matches" while 294 of 300 shots were unchecked, and later left out mixed shots and those without a range. A new or restored shot had no row.
A shot that was rolled back to half its frames stayed green. The rollback dialog said "Nothing has changed" beside a file that was being written.

**Cause** The filter compared its text with one label. Rows and verdicts described snapshots, and were read as describing the live shots.

**Fix** [A row stands for the live shot](../what-a-console-row-stands-for.md), and the page says what it does not know yet.

**Cost** While a page is open, up to 50 diffs a second, and a listing of each row's parent every 3 s.

**Test** `internal/console/list_test.go`.
