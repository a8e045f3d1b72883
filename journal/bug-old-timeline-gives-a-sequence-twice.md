# A timeline on old disks gives one sequence to two snapshots

**State** Open.

**Known issue** Lost data, by several faults: A timeline on old disks can give a second snapshot the sequence of a lost one. The recovery keeps only the first.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

This is what is left of [an earlier bug](fixed/bug-recovery-deletes-what-is-left-of-snapshots.md).

**Seen** In the simulation. A snapshot is taken of a directory on the second crew. The timeline's crew then starts on disks from just before that, while it reaches neither that crew nor any store, nor a mount that remembers.
It confirms a snapshot of a directory on its own crew. Both have sequence 13. Once the network is mended, the recovery keeps the first, and deletes the second, which it logs and counts. With sequences of 12 and 13 it keeps both.

**Cause** A sequence is a position, and a timeline that has gone back unnoticed uses its positions again. Every group keys snapshots by sequence, and each record is stamped with positions, so a snapshot cannot be given another one.

| Tried or weighed | Outcome |
|---|---|
| A new leader takes no snapshot until every shard has followed it ([the diff](trials/new-leader-hears-every-shard.diff), for named snapshots only) | Built. The test below passes. But after a power cut with one crew still down, a snapshot that lies wholly on the other took 5 ms before, and now waited for the whole minute that it was given. That breaks Y10. |
| The same, only after a start of the whole crew | It breaks Y10 in that same run. The timeline sees the same there as with old disks, so no wait can tell the two apart. |
| Wait for most stores to vouch | A store may not have heard of the first snapshot, so that only narrows it. Snapshots would also wait for stores. |
| Keep the second in place of the first | Both were confirmed. |
| Positions jump by the clock at each start of the whole crew | Not built. Sequences would differ, with no wait. But `continues` takes a missing event for the timeline's own, and `hasDeleted` takes a group that is past a sequence to have had it, so the recovery would delete the first snapshot as dismissed. Both would have to know of the gaps, as would the forgetting of events. |

**A way to fix it** The last row, under a new level.

**Test** `TestATimelineOnOldDisksCostsNoSnapshotThatItConfirms` in `internal/lab/sim`, marked as expected to fail.
