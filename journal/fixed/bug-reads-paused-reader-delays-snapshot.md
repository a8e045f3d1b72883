# A paused reader delayed another mount's snapshot by half a second

**State** Fixed.

**Seen** One program changed a directory that a paused mount had just read. Another on the same mount had an unconfirmed write on that shard, and its snapshot took 491 ms in the simulation.

**Cause** The leader held the commit while it waited for the reader's lease. A session has one commit in flight to each shard, so later writes queued behind it, and a snapshot waits for its client's writes.

**Fix** After 25 ms the leader postpones such a step. That is an ordinary refusal, so it goes through the log and a repeated request gets it too. The caller waits outside its log, and offers the step
again every 20 ms. After two terms it lets the leader hold it. This is from [the refused work](../refused-work.md), without that work's short terms for late holders.

**Test** `TestR17AChangeThatWaitsForAHolderHoldsUpNeitherItsClientsSnapshotNorItsClose` and `TestAPausedReaderOfAnotherDirectoryDelaysNoSnapshot` in `client`. Both failed without the fix. The original reproducer says "right".

**Cost** Wire 4. A change that meets a paused reader takes up to 25 small entries of the log. The kernel keeps the changed directory locked while its create waits, so on that mount a first lookup of that
very directory's `.snap` still waits with it, as it would for any other call there.

**Attack** A second reader lost the answers to a postponed exchange, on one shard and across two, and crashed all metas at four moments. It was made once each time
(`TestAPostponedChangeIsMadeOnceAcrossAChangeOfLeaders`). The reproducer says "right" again.
