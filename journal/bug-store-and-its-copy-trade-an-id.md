# A disk and its copy take an id from each other while the metas can call neither

**State** Open.

**Found by** a second reader (a model) of [an earlier fix](bug-store-copy-ousts-the-original.md).

**How it shows.** A copy of a store runs with the same `--advertise`, the metas can call neither, and another store is dead. The two restart each other every seven seconds, and saves are slow. Nothing was seen to be lost.

**Cause.** Each is needed for a quorum, so each joins although it cannot be called. Only a call back tells the timeline which of the two has the address.

**Fix.** None has been tried. The timeline could refuse a second takeover of an id while its holder reports.

**Test.** `TestADiskAndItsCopyDoNotFightWhileTheMetasCanCallNeither`, marked as expected to fail.
