# After `stores remove`, `realmfs up` fails and no longer restarts dead mounts

**State** Open.

**Kind** Broken promise, on one machine only.

**Promise** docs/operations.md: "`up` starts whichever nodes are not running, on the data that they have, and clears away dead mounts", and `stores remove` "forgets" a store.

**Needs** A local cluster from which a store was removed, as the runbook describes. The error message does say how to get out: empty that store's directory, which brings it back as a new store.

**Seen** Real processes. `up` exited 1 in 11 of 12 tries, and each time the dead mount stayed dead. It is a race, so now and then it succeeds.

**Cause** `startMissing` (internal/local/up.go:65) starts the removed store again, which exits. `Up` (up.go:49) takes that for a failure, and returns before it starts the mounts. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Let a removed store leave a mark in its directory, and have `up` pass over it with a note. In any case start the mounts though one store has failed, and report that afterwards. Not tried.
The trap: the store may have been removed while it was down, so `up` must also know the refusal when it meets it.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/leads-up-fails-after-stores-remove/run`. It is expected to fail.

**Known issue** `realmfs up` fails after `stores remove`. Empty that store's directory.
