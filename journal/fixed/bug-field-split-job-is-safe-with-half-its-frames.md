# A shot that is split into two jobs is safe while the first has failed

**State** Fixed.

**Seen** Only the take of the second half was judged.

**Found by** An independent tester who played render managers and renderers (a model).

**Cause** One take was kept for each pattern, whatever its frames.

**Fix** Each file belongs to the newest take that declares its path. See [judging by files](../judging-by-files.md).

**Cost** None.

**Test** `TestCases/files`, in `internal/lab/e2e/takes`.
