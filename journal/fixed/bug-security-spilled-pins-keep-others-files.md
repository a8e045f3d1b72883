# Spilled pins kept other credentials' removed files, and an ended session kept its pins

**State** Fixed.

**Kind** Security.

**Seen** Both were found by reading, and shown on a leader's tables.

- A [spilled pin](bug-security-pins-fill-a-leader.md) kept a removed file outside its credential's subtrees, which had been made 33,554,393 files later. Bits add up while one session stays silent, so a client that made that many files could have stopped all freeing on a shard.
- A session that had ended kept all its pins by pinning any file every few seconds. So a fence did not free them, and sessions that had ended each kept their own 64, though nothing bounds their number.

**Cause** A bit says nothing of whose file it is. And a pin ended a session's silence, also after the session's end.

**Fix** A credential's bits keep only the orphans that it could name in a report, or that are leased. A session's pins go a poll after its end, whatever it sends, and so do those that it makes later.

**Test** `TestSpilledPinsKeepNoFileOutsideTheCredentialsSubtrees` and `TestASessionThatHasEndedCannotKeepItsPinsByMakingMore` in `internal/meta/shard`. Each fails without its fix.

**Cost** The leader reads an orphan's inode whenever it finds its bit set.

**Attack** A second reader found no file that is lost by this, by reading. A report already dropped the exact pin of a file that had been moved out of the subtrees and was not leased, by the same test, and the shard hid that file from the client.
An orphan's ancestors never change, so it cannot come back into view.
