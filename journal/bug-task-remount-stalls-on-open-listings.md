# Open directory listings make a `remount` hold all calls for seconds

**State** Open.

**Found by** An independent tester of pinned tasks and remounts (a model). Line numbers are those of ced2b657.

Programs keep 1,000 descriptors of a directory of 3,000 frames, which they have listed. `realmfs remount` succeeds, but a `stat` waits for 3.5 to 3.8 s. The pause grows with the number of listed names. Nothing is lost, and the load is unusual.

**Kind** Other broken promise (time only).

**Promise** O33: "Calls wait for under 1 s, unless servers fail just then or are far away."

**Needs** Plain use: over a million names in open listings.

**Seen** 2 of 2, on four cores of a shared machine. Single runs beside other load took 0.34 s for 340,000 names, and 2.2 s for 1.7 million. The control (the descriptors are closed) takes 0.07 s.

**Cause** `shedNodes` (internal/mount/remount.go:161) bounds the state by inodes and mapped bytes alone. `save` (internal/mount/handover.go:181) copies every open listing, and `Encode` (handover.go:51) puts them all in one gob, which journal/remount.md found too slow for inodes.

**Proposed fix** Count listings against `maxStateBytes`, and write their entries as plain bytes. Not tried. A quicker encoding alone might pass, and leave the pause without a bound. Open files are not counted either, though 15,000 took only 0.15 s.

**Test** `TestReproducers/task-remount-stalls-on-open-listings`, which is expected to fail.
