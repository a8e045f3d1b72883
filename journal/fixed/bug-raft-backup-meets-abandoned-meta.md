# A meta put back on a backup could undo a forced recovery, together with the meta that it abandoned

**State** Fixed.

**Kind** Lost data.

**Needs** All of this, in a crew of three. B stops cleanly and leaves its word with A, and its disk is copied. A is cut off but keeps running, and an operator forces B and C, as if A were gone for good.
Later B is put back on that copy, and can reach A but not C. A has neither restarted nor heard from the new era.

**Seen** In the simulation, every time. A and B served the ended era, without what was confirmed since. Only code that had [the attempt to survive a restart beside a dead meta](../limits/bug-raft-one-dead-one-restarted-waits.md) did that.

**Cause** That attempt let B start with A alone, on the word that B had left there.

**Fix** The attempt is undone, so B waits for C again. Checking B's disk against the word shut out only an empty disk and an older one. With this copy, A and B see exactly what they see when B restarts beside a dead C.
A word that lapses would close it only if `force-recovery` also waited that long, which must be more than a reboot takes.

**Test** `TestR15ACleanStopDoesNotLetAnOldDiskUndoAForcedRecovery` in `internal/meta/replica`. Each of its three cases failed with some form of the attempt.

**Cost** A restart beside a dead meta stops a crew of three, as at 34e1abb.

**Attack** A second reader read the undoing, and found nothing left of the parting word in the code or the protocol. On the commit before it, the case "copied during the stop" failed and the other two passed.
With the undoing, all three passed ten times. The earlier forms of the attempt were not run again.
