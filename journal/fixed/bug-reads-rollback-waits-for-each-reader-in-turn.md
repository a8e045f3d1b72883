# A rollback waits for slow readers one after another, and holds up snapshots for as long

**State** Fixed.

**Kind** Broken promise.

**Promise** A rollback waits "at most half a second for each shard's read leases" (docs/semantics.md). A client that cannot be reached delays no snapshot (P5).

**Needs** Several readers in different directories of the tree, which go on reading but do not get the answers to their polls. A bad network can do that. So can one hostile machine,
with a read-only credential and a session for each directory. By the code, it can add 0.5 s for every 128 edits. Meanwhile all changes in the tree get EBUSY.

**Seen** In the simulation, every time, with one shard, 40 readers and 5,120 names. The rollback took 7.2 s instead of 0.13, and a snapshot of one shot 7.2 s instead of 0.18.

**Cause** `recallFor` (internal/meta/timeline/restore/sender.go:104) sends the edits in batches of 128, one after another, and `recallAhead` (internal/meta/shard/readleases.go:139) waits for each batch's holders.
A holder whose lease has not been recalled yet goes on renewing its term, so each batch can find one with a fresh term. (Line numbers are those of 34e1abb.)

**Fix** A shard only queues the recalls for each batch, and a last call waits for them all. The recalled leases are granted to nobody until the restore is over, which also covers a file whose first link is outside the tree.

**Test** `TestARollbackWaitsForAllItsReadersAtOnce` in `client/rollback_readers_test.go`, with read leases on. The rollback takes 0.55 s, and 7.2 s without the fix.

**Cost** One more call to each shard. Wire 5. A directory outside that covers such a file has no read leases during the switch. A shard's new leader does not know of those, and may grant them: the switch then recalls them
itself, which is safe but may take a further term for each batch.

**Attack** A second reader read it, and ran only its test. A recall ahead ends at the first sweep after its restore has gone or been aborted, and so does one from a late duplicate. A new leader that knows of none is safe, since each batch of
edits recalls for itself and is checked as it is applied. No test has readers of a file whose first link is outside. A snapshot below the target still waits for the whole rollback, and so for that one term.
