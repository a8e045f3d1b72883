# A second restore of one backup emptied the disks of a crew that had been added since the first

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** The later crew took the second restore's roster, became spares and dropped its data. When the lost disks turned up, before anything was accepted, its files were gone.

**Cause** A history was named by its backup's number alone, so both restores seemed to be one.

**Fix** A restored timeline draws an id for its first roster. Disks of another history are set aside, and not dropped.

**Test** `TestRunbookTheSameBackupIsRestoredTwice` in `internal/lab/sim`. The reproducer says "right".

**Cost** The id needs level 3, since a replica of the release before would hash such a roster differently. A cluster that is still at level 2 cannot tell two restores of one backup apart.
