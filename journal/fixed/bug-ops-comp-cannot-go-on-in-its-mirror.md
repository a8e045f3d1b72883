# After a failover a comp cannot go on, though its input was mirrored

**State** Fixed.

**Seen** At the standby each task said that the snapshot was not the one that had this name. A fix began, and failed alike.

**Found by** An independent tester of the operator's tools (a model).

**Cause** The declaration knew the snapshot only by the first cluster's sequence.

**Fix** It also has the origin that a copy of the snapshot gets. A fix checks the snapshots that it inherits, and the messages say how to go on.

**Cost** A new field in the declaration. A take that an earlier release has begun lacks it, and needs a fix that names its inputs.

**Test** `TestCases/named-inputs`, in `internal/lab/e2e/takes`.
