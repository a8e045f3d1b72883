# A half-written file on a fenced node counted as finished

**State** Fixed.

**Seen** `snapshot create --when-complete` waited until the writer's node was fenced, and then took a snapshot with 100,000 of 200,000 bytes, which `frames` called safe to review.

**Cause** The end of a session took away its leases and marks as if the files had been closed, and a clone or a rollback cleared both in its copies.

**Fix** Such a file gets the lasting flag `abandoned`, and so does a copy of an unfinished file. It counts as still being written, but not for read leases. The next change to the contents clears it, since that writer's own lease or mark then stands until its close.

Two false alarms would have lasted for ever, and are avoided. Word of a close is written down before the end of a session is applied, and a client that stops waits until it has sent that word. And a frame that another node has truncated and written anew, before the first is fenced, is not flagged (`superseded`).

**Test** `TestAFileStaysUnfinishedWhenItsWriterIsFenced` and the three after it in `client/saves_test.go`. They fail without the flag. The original reproducer failed before, and passes now.

**Cost** A file whose node died just after its last close may be reported until it is written again. Meta disk 7 and wire 4: older ones are refused.

**Attack** A second reader reran the reproducer, which passes, and ended a mount right after a close 60 times. One unmount of 30 left
[a false alarm that lasts](../limits/bug-mount-unmount-leaves-closed-file-unfinished.md); none of 30 stops by a signal did. Reading found no way for an unfinished file to count as finished.
