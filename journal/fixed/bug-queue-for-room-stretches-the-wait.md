# On a full cluster, a mount's writes waited for room the longer, the more there were

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** In the round `flood`, with 16 writers on each mount. A `write` should get ENOSPC once the room that comes back has not been enough for 90 s. They waited up to 225 s (seeds 950002 and 950036), and 254 s (seed 970021).
The judge excuses delays on a full cluster. Nothing was lost.

**Cause** A mount's writes ask the stores for room one at a time. Each counted only its own attempts towards the 90 s, and not its time in that queue (`seekRoomLocked` in `client/space.go`).

**Fix** Time in the queue counts too, while the stores' latest answer is a refusal. Time in which they do not answer still does not count, and a write is still refused only after an attempt of its own.
A first version added up the lengths of the others' refused attempts. It counted some time twice, and gave ENOSPC after 87.6 s.

**Test** `TestWritesThatQueueForRoomAreRefusedAsSoonAsOneAlone` in `client/room_faults_test.go`. Without the fix its 20 writers still wait after five minutes.
In a flood after the fix (seed 970111), writes to a mount's own files ended within 94 s. Those to a file that several mounts write took up to 179 s.
By the code, these hand the file's lease on after each attempt, and wait for it before the next. That is a wait for another writer, and did not count [until later](bug-shared-file-stretches-the-wait-for-room.md).

**Cost** A write gets ENOSPC after 90 s where a longer wait might have found room. So does the rest of a long write after 15 s, as documented.

**Attack** A second reader found nothing by reading, and the test passed five times. A write-back is never refused, whatever it has counted, and no accepted write comes here.
ENOSPC still needs a refusal of the write's own, after the log has had its chance to commit. A refusal from long ago can make the wait behind one unanswered attempt count, but that attempt ends by itself, and clears it.
