# A rollback waits for slow readers one after another, and holds up snapshots for as long

**State** Open.

**Kind** Broken promise.

**Promise** A rollback waits "at most half a second for each shard's read leases" (docs/semantics.md). A client that cannot be reached delays no snapshot (P5).

**Needs** Several readers in different directories of the tree, which go on reading but do not get the answers to their polls. A bad network can do that. So can one hostile machine,
with a read-only credential and a session for each directory. By the code, it can add 0.5 s for every 128 edits. Meanwhile all changes in the tree get EBUSY.

**Seen** In the simulation, every time, with one shard, 40 readers and 5,120 names. The rollback took 7.2 s instead of 0.13, and a snapshot of one shot 7.2 s instead of 0.18.

**Cause** `recallFor` (internal/restore/sender.go:104) sends the edits in batches of 128, one after another, and `recallAhead` (internal/shard/readleases.go:139) waits for each batch's holders.
A holder whose lease has not been recalled yet goes on renewing its term, so each batch can find one with a fresh term. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Recall everything first and wait once: let `recallAhead` only queue the recalls, and add one last call that waits for all of them. With leases off this reproducer passes.
The trap: a file whose first link is outside the tree is covered by a lease that can be granted again before the switch, where `edits` then waits for it batch by batch.
Keep every recalled lease blocked until the restore ends.

**Test** `TestARollbackWaitsForReadersOnce` in `client/rollback_readers_test.go`. It is expected to fail.

**Known issue** A rollback waits half a second for each unreachable reader in turn, and snapshots wait with it. Mounts without read leases don't cause that.
