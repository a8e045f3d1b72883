# A meta put back on a backup can undo a forced recovery, together with the meta that it abandoned

**State** Open.

**Kind** Lost data.

**Needs** All of this, in a crew of three. B stops cleanly and leaves its word with A, and its disk is copied. A is cut off but keeps running, and an operator forces B and C, as if A were gone for good.
Later B is put back on that copy, and can reach A but not C. A has neither restarted nor heard from the new era.

**Seen** In the simulation, every time. A and B serve the ended era, without what was confirmed since. Before [a clean restart needed only one other member](bug-raft-one-dead-one-restarted-waits.md), B waited for C.

**Cause** `heedParting` (internal/replica/parting.go) lets B start with A alone.

**Fix** Only an empty disk and an older one are shut out. With this copy, A and B see exactly what they see when B restarts beside a dead C, so whatever stops one stops the other.
A word that lapses would close it only if `force-recovery` also waited that long, which must be more than a reboot takes. The word was kept, since a restart beside a dead meta is far more likely, and its cure was a forced recovery.

**Test** `TestR15ACopyOfTheStoppedDiskDoesNotUndoAForcedRecovery` in `internal/replica` is expected to fail.

**Cost** None.

**Known issue** If `force-recovery` abandons a meta that is cut off but still running, and another is later restored from a backup made just before, those two can bring back the old state. Stop or restart an abandoned meta before you restore another.

**Attack** Not yet.
