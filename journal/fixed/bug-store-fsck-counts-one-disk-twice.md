# fsck says "No problems" with two disks, because it counts one of them twice

**State** Fixed.

**Kind** Wrong answer.

**Promise** `realmfs fsck --help`: every version "must be on three stores with the right checksums".

**Needs** A store is dead, and another store's disk is started at its address, as when bays are mixed up. fsck is clean only if the two share all their groups, as among three stores. That is unlikely, and status does complain.

**Seen** In the simulation, every run: fsck is clean, and counts three copies. Status says for ever that the dead store "has only just started".

**Cause** The map keeps two stores with one address. An inventory named no store, so fsck took one store's answer for the other's.
So did a store that had left a group, and it dropped its copy while only one member had the version. `stores remove ADDRESS` took both stores.

**Fix** The request names the store, and any other refuses, as with notices. The `stores` commands refuse an address that two stores share, and ask for an id.
The map is unchanged, so `status` still gives a poor reason for the dead store's trouble.

**Test** `TestFsckIsNotCleanWithTwoDisks` in `internal/lab/sim` and `TestAStoreListsNothingInTheNameOfAnother` in `internal/store`. Both were seen to fail without the store's refusal.

**Cost** A new field in `InventoryRequest`.

**Attack** A second reader read the change, and found nothing. A store that refuses counts as silent, and a removed store does not make its address ambiguous. No new case was run.
