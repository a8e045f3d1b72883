# A first take is mixed if its tasks save twice and one frame ran ahead

**State** Open.

**Found by** An independent tester of the check's fixes (a model).

**Seen** The saves 1 1 2 3 4 2 3 4 were refused. The last release calls them safe.

**Cause** They are also those of a false start, a take and [half another](bug-user-whole-second-take-stays-mixed.md), which the check now refuses.

**Fix** None. No call tells the two apart, and we chose the error that a flag settles.

**Test** internal/lab/e2e/reproducers/testdata/denoised-first-take-is-mixed/run, which is marked.
