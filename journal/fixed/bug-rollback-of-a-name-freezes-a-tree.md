# A rollback of one name could freeze a whole tree above it, and void its writers' leases

**State** Fixed.

**Seen** In the simulation, with a request that our client never makes. It was refused in the end, but a writer of an unrelated file had ESTALE by then.
In [the refused work](../refused-work.md), where the undo snapshot comes after the freeze, the tree stayed frozen for ever. That would have come here with [the same change](bug-snap-stall-rollback-start.md).

**Cause** A client says which inode has the name that it rolls back, and the timeline freezes that inode. The claim is checked only once the undo snapshot exists, which waits while a directory above it is frozen.

**Fix** The timeline refuses with ESTALE if the inode is a directory above the name. A false claim of any other inode still freezes that one until it is found out. That takes a supervisor who may roll it back anyway.

**Test** `TestARollbackOfANameThatClaimsADirectoryAboveItIsRefused` in `internal/lab/sim/void_test.go`. It failed at 34e1abb, and with this check taken out.

**Cost** None known.

**Attack** A second reader looked for other ways in which an undo snapshot could wait for ever. Two rollbacks that would wait for each other overlap, and nothing can be moved into a frozen tree later. None was found by reading.
