# A mirror overwrote what was saved at its destination during a transfer, or after one was interrupted

**State** Fixed.

**Found by** An independent tester of the known limits (a model). Line numbers are those of ced2b657.


**Kind** Lost data.

**Promise** M1, M3 and B14.

**Needs** Somebody who writes at the destination, against the manual's advice. After a mirror has been killed, that can be hours later.

**Seen** Every time. The next run removes the file, and no snapshot has it. By reading, a write to a file that the transfer does not visit gets into the copies. `sync` has the same gap for a file that it replaces or removes.

**Cause** The marker of a transfer (internal/snapshot/mirror/transfer.go) says that all later changes are the mirror's, and nothing keeps others out.

**Fix** The marker [reserves the destination](../reserving-a-destination.md): the shards refuse all changes but those of the transfer, until the copy takes the marker's place. What others changed before that stops the mirror, or is kept in a snapshot. `sync` does the same for a snapshot.

**Test** `TestOthersAtADestination`.

**Cost** Format level 3. Others get EBUSY, after a crash until the next run. Two more snapshots are taken for each transfer. Only root and the destination's owner can send a snapshot, and only through a mount that can see them.
