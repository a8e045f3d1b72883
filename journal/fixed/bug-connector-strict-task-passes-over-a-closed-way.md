# A strict task's user may not pass a directory above its input, and the task succeeds

**State** Fixed.

**Seen** Root's task became a user who could not pass `library`. Every texture was refused, and the frame was accepted.

**Found by** An independent tester of the connectors (a model).

**Cause** The directories on the way are made up, and the mount answered for those before its check of closed inputs.

**Fix** It checks the right to pass them too. A refused `getxattr` of a file now counts as well. See [One rule for strict tasks](../strict-tasks-by-one-rule.md).

**Cost** None that we could measure.

**Test** `TestCases/strict`, in `internal/lab/e2e/takes`.
