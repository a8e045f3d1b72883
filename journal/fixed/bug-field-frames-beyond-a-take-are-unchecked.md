# Cut frames that no take declares pass, if they are named like a take's

**State** Fixed.

**Seen** A take had 1001-1003. Beside it 1004 was cut and 1005 missing, and the shot was safe.

**Found by** An independent tester who played render managers and renderers (a model).

**Cause** The survey left out every path that fitted a take's pattern, with any number.

**Fix** Only declared files are left to the takes. Another frame of their sequence is checked, unless a range puts it outside.

**Cost** A shot without a range is refused for old frames beyond its take, until it has one.

**Test** `TestCases/files`, in `internal/lab/e2e/takes`.
