# A backup's coded files are lost after both stores of their parity were replaced at once

**State** Fixed.

**Found by** [an independent check](../check-of-fences-and-backups.md) (a model), with random histories of stores during a pending recovery.

**Seen** In the simulation. A recovery forgot the stripes of a backup. Stores then got new disks two at a time, which the code outlasts, with the cluster healthy in between. After the restore, 15 of 80 files gave EIO.

**Cause** Repair rebuilds a forgotten stripe from its descriptions, and only the columns of parity had one. With those gone, the data pieces were whole, but nothing knew that they belonged together. So no parity was made, no store lacked anything, and the next lost disk took a piece for good.

**Fix** While a recovery is pending, every column that has a piece of a forgotten stripe also keeps its description. The cluster is not healthy until they all do. These copies go like any other description that no stripe names.

**Cost** At 4+2, three times as many descriptions are stored and read in a review, until the recovery is accepted. A stripe whose parity is all lost before that first review is still not rebuilt.

**Test** `TestACodedBackupThatARecoveryKeepsOutlastsItsStoresInPairs` in `internal/lab/sim`.
