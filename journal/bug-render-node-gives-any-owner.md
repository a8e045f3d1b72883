# A render node can give files any owner, and use up the cluster

**State** Open.

**Known issue** Way in, by intent: A render node can give files in its subtrees any owner or setuid bit, pass a quota on bytes, and fill the disks.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

See [weaknesses](weaknesses-and-promises.md) and [budgets](budgets.md).

**Test** None yet.
