# After one replica was lost, a confirmed file was unreadable for good if its other holder was slow

**State** Fixed.

**Seen** The only holder took 3.5 s for each read. After twenty minutes there was still one copy, and the reader still waited.

**Cause** A client gave the last store 1 s once two lacked the version, and repair gave a peer 3 s, at every try.

**Fix** A client doubles its wait each time that it gives up on a store that is up, for that version only, as far as a round's 10 s. Repair pings a peer that takes
over a second, and still gives up after 3 s of silence. If the peer answers the pings, the next try gets twice as long, up to 13 minutes.

**Test** `TestRepairWaitsForASlowStoreThatHasTheOnlyCopy` in `internal/store`, `TestAReaderWaitsForASlowStoreThatHasTheOnlyCopy` in `internal/lab/sim`.
Each was seen to fail without the fix, and the original reproducer now passes.

**Cost** A peer that answers pings but loses reads holds up the repair of other doubtful versions, for about as long again as it has done so.

**Attack** A second reader reran the reproducer, and tried a peer that answers pings and drops reads. The long waits then [held up all other repair](bug-store-slow-peer-holds-up-repair.md),
and not only that of doubtful versions. That is mended.
