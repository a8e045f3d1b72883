# During a rollback its files count twice, and other shots get EDQUOT

**State** Open.

**Known issue** Hang or false error, by plain use: During a rollback its files count twice against a quota, so other shots can get EDQUOT.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

Found by an independent tester (a model), at ebf2288e.

**Harm:** a false error, by which a render outside the rollback loses its frame. A sequence uses two thirds of its quota, both before and after one of its shots is
rolled back. Meanwhile a save of 100 bytes in *another* shot, on another mount, fails with EDQUOT. The window grows with the rollback.

**Promises:** S38 (no writer outside is harmed), S41 (quotas count exactly), S35 (nobody sees half).

**Needs:** plain use: a quota above the shot, with less room left than the rollback replaces.

**Runs:** 3 of 3, with 4 to 10 refused saves each. With `CONTROL=1` the quota has room for both states at once, and it is right.

**Cause:** the switch gives all copies their links before it takes any old link away (`internal/meta/timeline/restore/plan.go:24`, phases `naming` and `unlinking`).
In between, the shard's sums hold both. `du` waits for that (`isSwitchingAround`, `shard/sizes.go`), but the figures for quotas come straight from the sums:
`screen` and `byteLimits` in `shard/quotas.go`, and `shareUsage` in `shard/usage.go`. By reading, `df` and `quota get` show them too.

**Proposed fix:** while a restore below a quota is switching, keep that quota's share of the tree at its figure from before the switch, or let a call that would be refused wait for the end.

**Test** `internal/lab/e2e/reproducers/testdata/core-rollback-counts-twice-against-a-quota`, which is expected to fail.
