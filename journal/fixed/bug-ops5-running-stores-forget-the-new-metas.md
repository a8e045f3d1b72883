# Running stores forgot the new metas

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Kind** An outage until each store is restarted (O22). ced2b657 does the same.

**Seen** All the metas in the stores' `--metas` were replaced, and later a backup was restored. Every store said "starting again", and waited for the removed addresses. 3 of 3 runs.

**Cause** A store begins a new incarnation after a recovery, a long absence or damage to its index. Each asked only the addresses that the process had been given.

**Fix** `store.Run` adds the metas of the last roster that it has heard of.

**Test** `TestAStoreThatStartsAgainByItselfKnowsTheNewMetas` in `internal/lab/sim`.

**Cost** A few more greetings when a store starts again.
