# A sync erased the acceptances of frames that it skipped, and kept no snapshot

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** A copy by `cp -a` was synced back into its shot. The take went from 4 accepted files to 0, and the dry run had listed nothing.

**Cause** Each file with its source's size and time got the source's stamp and acceptance, even none, outside the check that takes the snapshot.

**Fix** A frame that a take has written at the destination keeps its records unless the source has an acceptance. A copy's records still follow its original's, or it could be safer than that. Every change of a mark, a history, a stamp or an acceptance needs the snapshot first, and the dry run lists it.

**Cost** A run that changes only records leaves a snapshot, and needs the right to take one.

**Test** `TestACopyGetsItsOriginalsVerdict`, "and a copy erases no acceptance".
