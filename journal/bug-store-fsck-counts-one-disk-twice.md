# fsck says "No problems" with two disks, because it counts one of them twice

**State** Open.

**Kind** Wrong answer.

**Promise** `realmfs fsck --help`: every version "must be on three stores with the right checksums".

**Needs** A store is dead, and another store's disk is started at its address, as when bays are mixed up. fsck is clean only if the two share all their groups, as among three stores. That is unlikely, and status does complain.

**Seen** In the simulation, every run: fsck is clean, and counts three copies. Status says for ever that the dead store "has only just started".

**Cause** The map keeps two stores with one address (internal/timeline/stores.go:41). An inventory names no store, so fsck (internal/admin/fsck.go:352) takes one store's answer for the other's.
By the code, `countCopies` in internal/store/reconcile.go does the same before a store drops its copies, and `stores remove ADDRESS` takes both stores. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Put the store's id in the request, and refuse a wrong one, as notices do. Take an address away from its old owner when another store joins with it.

**Test** `TestFsckIsNotCleanWithTwoDisks` in `internal/lab/sim/swapped_disks_test.go`. It is expected to fail.

**Known issue** `fsck` counts a disk twice if it was started at a dead store's address. Check `status` too.
