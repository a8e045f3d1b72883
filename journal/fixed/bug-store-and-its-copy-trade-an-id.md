# A disk and its copy take an id from each other while the metas can call neither

**State** Fixed.

**Found by** a second reader (a model) of [an earlier fix](bug-store-copy-ousts-the-original.md).

**How it showed.** A copy of a store runs with the same `--advertise`, the metas can call neither, and another store is dead. The two restart each other every seven seconds, and saves are slow. Nothing was seen to be lost.

**Cause.** Each is needed for a quorum, so each joins although it cannot be called. Only a call back tells the timeline which of the two has the address.

**Fix.** Before such a store joins, it calls its own address (`mayTakeID` in `store/reach.go`). If it answers itself, it has the address. If another process does, it stays out.
If nobody does, it joins only while the id's holder is down. Having the timeline refuse a second takeover could have left the id with the copy, which no client reaches.

**Test.** `TestADiskAndItsCopyDoNotFightWhileTheMetasCanCallNeither`, which now also demands that a write succeeds.

**Cost.** One more call by a store that the metas cannot reach. If it cannot reach itself either, a restart waits until its last run counts as down.
