# A store that had moved to a dead store's address said for that one that it lacked a version

**State** Fixed.

**Kind** Wrong answers.

**Seen** In the simulation. The only copy of a frame was on a store that was down, and another store of the cluster was started at its address. A reader got EIO, "no store has a sound copy", where it should have waited. Nothing was lost.

**Cause** A read did not name the store that it was meant for, so `LACKS` from whoever had the address counted as that store's word. By the code, repair took it in the same way, and so did a client that asked about room.

**Fix** Reads by clients and by repair, and questions about room, name their store, as notices and inventories did. Another store still gives the bytes if it has them, since they are the same everywhere (R9). In place of `LACKS` it says who it is, and the caller
counts the store as down. Writes and reservations were checked by the id in their answers already. A write that the wrong store refuses for lack of room only leads to the question about room.

**Test** `TestAStoreDoesNotSpeakForTheOneWhoseAddressItHasTaken` in `internal/lab/sim` was seen to fail without the fix. `TestAStoreGivesBytesInAnothersPlaceButNoVerdict` in `internal/store` covers the store's answers.

**Cost** Two optional fields, so the protocol's number stays. A store that has yet to join does not know its id: it serves what it has as before, but for what it lacks it waits for the join, up to 2 s, and then says that it is unavailable.

**Attack** A second reader read every sender of a read, and found no fault. A proxy never says `LACKS`, and its own fetches go through repair's call, which names the peer. A store that has yet to join
only delays its verdict, and the reader asks the others meanwhile. Damaged bytes from a store at another's address counted as that one's lack too.
A reader now asks who has sent them, and waits if it is another (`TestDamagedBytesFromAnotherStoreDoNotCountAsALack`).
