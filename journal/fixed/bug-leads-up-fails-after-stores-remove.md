# After `stores remove`, `realmfs up` fails and no longer restarts dead mounts

**State** Fixed.

**Kind** Broken promise, on one machine only.

**Promise** docs/operations.md: "`up` starts whichever nodes are not running, on the data that they have, and clears away dead mounts", and `stores remove` "forgets" a store.

**Needs** A local cluster from which a store was removed, as the runbook describes. The error message does say how to get out: empty that store's directory, which brings it back as a new store.

**Seen** Real processes. `up` exited 1 in 11 of 12 tries, and each time the dead mount stayed dead. It is a race, so now and then it succeeds.

**Cause** `startMissing` (internal/local/up.go:65) starts the removed store again, which exits. `Up` (up.go:49) takes that for a failure, and returns before it starts the mounts. (Line numbers are those of 34e1abb.)

**Fix** `up` passes over a store whose last words are that it has been removed, at a cold start too, and its note on that store says how to use it again. That also covers one that was removed while it was down.
It is still started each time, and no mark is kept, so that emptying its directory brings it back as before. If a store of a running cluster fails for another reason, `up` starts the mounts, and reports the failure afterwards.

**Test** `TestUpPassesOverARemovedStore` and `TestUpRestartsAMountThoughAStoreFails` in `internal/lab/e2e`. Both failed without the fix. The original reproducer now says "right".

**Cost** None.

**Attack** By reading only. Nothing was found.
