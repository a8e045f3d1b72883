# Under a new leader, a client that waits for the only copy of a base is fenced

**State** Fixed.

**Found by** a reviewer of the known issues (a model), by reading.

**Seen** In the simulation. Stores start on empty disks, the timeline's leader changes, and the store with the only copy of an object leaves before they have caught up.
A client patches that object, while another wants the file. After a minute it is fenced, and loses the write.

**Cause** The shard guessed from the map whether a client might need a store that is down. The guess rests on the starts that the timeline's leader has seen. It also knew nothing of rotten copies, or of coded bases.

**Fix** The client says so itself. A write that needs a base, and has failed while a store lacks that or any group misses a store, counts as one that is being sent (`AwaitsBase` in `client/internal/stores/stage.go`).
Beyond 30 minutes the shard takes its word only while its own map has a store down (`TestAHolderThatIsHeldUpIsSparedWhileAStoreIsDown`).
Recording in the map that a store has caught up would have covered only the first case. The guess stays for mounts of earlier releases.

**Test** `TestAWriterThatWaitsForTheOnlyCopyOfItsBaseIsNotFenced` in `internal/lab/sim`, which loses the write without the fix. It replaces the marked test, which showed only the guess.

**Cost** A mount with a patch that reaches the metas and no store keeps its leases for as long as some other store is down.
