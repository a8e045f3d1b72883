# On a limited node, a strict task is refused a texture and succeeds

**State** Fixed.

**Seen** The texture lay outside the node's subtree. The task went on without it, and the take was safe.

**Found by** An independent tester of the connectors (a model).

**Cause** Above its subtrees a limited client gets ENOENT for each hidden name, and the mount took that as proof of absence.

**Fix** In a directory that is only on the way to the subtrees, ENOENT fails a strict task, under `--live` as well. See [One rule for strict tasks](../strict-tasks-by-one-rule.md).

**Cost** There a strict task cannot look for a path that does not exist, such as `/farm/.git`. The mount reads those directories at most once in 5 s.

**Test** `TestCasesWithTheirOwnCluster/credentials`, in `internal/lab/e2e/takes`.
