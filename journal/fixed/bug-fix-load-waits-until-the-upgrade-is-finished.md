# Until an upgrade was finished, a load waited out a pause of the file's writer

**State** Fixed.

**Found by** The developer who made [fills ask the shard](bug-ledger-outage-fails-a-mapped-write.md) (a model).

**Seen** At level 2, a load through an `O_RDWR` mapping waited until a paused writer came back or was fenced. The last release does not wait.

**Cause** The client made the call `Recall` only from level 3 on, since the router takes a meta that does not know a call for a stranger.

**Fix** It asks at every level, in a way from which the router learns nothing. The call stores nothing. The load then took 2.3 s.

**Test** `internal/lab/e2e/reproducers/testdata/fixed/fix-load-waits-until-the-upgrade-is-finished/run`, by hand, since it needs the last release. `TestOnlyASilentHolderLeavesAFillWithoutTheLease` runs the same code at level 3.

**Cost** A mount that is upgraded before the metas, against the order in the manual, still waits. Going on by the clock there would fail sound mounts' writes in an outage.
