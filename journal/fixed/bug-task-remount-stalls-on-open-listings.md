# Open directory listings make a `remount` hold all calls for seconds

**State** Fixed.

**Found by** An independent tester of pinned tasks and remounts (a model). Line numbers are those of ced2b657.

Programs keep 1,000 descriptors of a directory of 3,000 frames, which they have listed. `realmfs remount` succeeds, but a `stat` waits for 3.5 to 3.8 s. The pause grows with the number of listed names. Nothing is lost, and the load is unusual.

**Kind** Other broken promise (time only).

**Promise** O33: "Calls wait for under 1 s, unless servers fail just then or are far away."

**Needs** Plain use: over a million names in open listings.

**Seen** 2 of 2, on four cores of a shared machine. Single runs beside other load took 0.34 s for 340,000 names, and 2.2 s for 1.7 million. The control (the descriptors are closed) takes 0.07 s.

**Cause** `shedNodes` (internal/mount/remount.go:161) bounds the state by inodes and mapped bytes alone. `save` (internal/mount/handover.go:181) copies every open listing, and `Encode` (handover.go:51) puts them all in one gob, which journal/remount.md found too slow for inodes.

**Fix** Above 100,000 names, the mount writes its listings to a file in memory while it still serves, and hands over only the descriptor. Each comes back when it is next read (`internal/mount/shelf.go`).
The longest `stat` of the reproducer took 0.11 s. Counting them against `maxStateBytes` would have refused such remounts.

**Test** `TestLargeListingsAreHandedOverAheadAndKeepTheirPlaces`. The reproducer, which judges the time, is in `internal/lab/e2e/reproducers/testdata/fixed`.

**Cost** While such listings are open, the mount cannot go back to the last release's program.
