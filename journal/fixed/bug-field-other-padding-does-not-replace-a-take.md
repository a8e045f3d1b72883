# A take that spells its padding otherwise does not replace the earlier one

**State** Fixed.

**Seen** With `beauty.####` and then `beauty.#` for 1001-1003, a task of the first take overwrote a frame of the second, and exited with 0.

**Found by** An independent tester who played render managers and renderers (a model).

**Cause** Patterns were compared as text.

**Fix** Each file belongs to the newest take that declares its path. See [judging by files](../judging-by-files.md).

**Cost** None.

**Test** `TestCases/files`, in `internal/lab/e2e/takes`.
