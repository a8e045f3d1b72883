# Metas of the old release stopped every upgraded store

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Kind** Processes stop by themselves (Y4), with a misleading reason.

**Seen** After `upgrade finish`, all metas went back to images with the old program and the old disks. Every store exited with "this program does not know format level 3". 3 of 3 runs.

**Cause** The old leader cannot take the level in the store's note, and refuses the join. The store ended at any refusal.

**Fix** At that refusal the store logs that the metas must be upgraded, and asks again each second. The old metas get no store meanwhile.

**Test** `TestAStoreOutwaitsMetasThatAreBelowItsLevel` in `internal/lab/sim`.

**Cost** None.
