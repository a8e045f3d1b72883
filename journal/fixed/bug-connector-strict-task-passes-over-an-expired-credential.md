# A strict task cannot read its texture while its credential has expired, and succeeds

**State** Fixed.

**Seen** Reads gave "Key has expired" until a late renewal. The task then saved its frame, and the take was safe.

**Found by** An independent tester of the connectors (a model).

**Cause** Only EIO and ESTALE of a pinned read were noted.

**Fix** Every error is seen at the answer. See [One rule for strict tasks](../strict-tasks-by-one-rule.md).

**Cost** See there.

**Test** `TestCases/strict`, in `internal/lab/e2e/takes`. It uses a quota's error, which takes the same path and needs no wait.
