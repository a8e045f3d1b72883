# At level 4, sync and purge refused closed files that their own mount had written

**State** Fixed.

**Found by** An independent tester of the changes to `sync` (a model).

**Seen** A second sync over the first one's file failed after 5 s, until `upgrade finish`. No release had this bug.

**Cause** At that level the client checks what a removal expects, by its cached record. That keeps the client's own mark, since the shard removes a mark without a recall.

**Fix** The check disregards a mark that the client has taken back, as a listing does.

**Cost** None.

**Test** `TestBeforeLevelFiveAClientsOwnClosedFileIsAsExpected`. `TestHalfATakeShowsAcrossAnUpgrade` now runs both commands at level 4, but passes without the fix. So did three forms of the first test: only a client that keeps its leases through its own changes has that record.
