# Saves and deletions hung once only one of three failure domains had room

**State** Fixed.

**Found by** an independent tester of the stores (a model). It came with [the rule that a commit needs two domains](bug-commit-in-one-domain.md).

**How it showed.** Three large stores in one domain got two small ones in two new domains. Once those were full,
a save hung without `ENOSPC`, and so did `rm` on that mount. `status` did not say that the cluster was full.

**Cause.** Some groups were still all in the large domain, and could confirm no write. They counted as room all the same.
The timeline gave allowances against them, so writes were accepted. The client preferred them to groups with a full member,
whose margins would have taken those writes. The deletion waited behind them in the log.

**Fix.** Such a group is `Confined`. It adds nothing to the allowances, and ranks below every other group for a write.
It lacks room if a store that is up in another domain is full: clients, the planner, shards and `status` all ask `LacksRoom`.
While the other domains are only down, writes still wait.
`df` showed a third of all stores' free space. It now counts what fits with the copies apart (`placement.Usable`), and leaves the rest out of the size too.

**Test.** `TestSavesAreRefusedOnceOnlyOneOfThreeDomainsHasRoom` and `TestUsableSpaceLeavesOutWhatOnlyOneDomainHas`.

**Cost.** Writes get `ENOSPC` while one domain still has room.
Writes that were accepted before every group became confined wait until another domain has room for a group, as S59 promises. That mount's deletions wait behind them, which is [a limit](../limits/bug-deleting-waits-behind-writes-without-room.md).
