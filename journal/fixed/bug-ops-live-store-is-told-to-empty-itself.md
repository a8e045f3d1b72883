# After a second restore, stores with live data were refused, and told to empty themselves

**State** Fixed.

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Three stores were removed, emptied and started again at their addresses between two backups. The
older backup was restored, and then the newer. The three exited as "removed", with the advice to empty their
directories. They had the only copies of some files.

**Cause.** The older map did not know their ids, so each got its predecessor's by address, and stamped its disk with
that. In the newer map that id is removed. An id means something only in the history that gave it.

**Fix.** A disk is refused only if its id comes from this history: it is in the present era, or it last heard from a
leader whose reign this log knows (`inheritedRemovedID`). Any other disk joins by its address, and its groups list it.
The disk that really was removed has heard from no foreign leader, and is still refused.

I considered recording each disk's identity in the map. That needs a new format, and would not help with backups that
exist already, nor with a disk that an earlier release has stamped wrongly. The reigns are in every backup and on every disk.

No message now advises emptying a store's disk without a condition. Until a recovery is accepted, a removed store is told to
keep its data: a drain moves only what the restored backup names. Afterwards it is told to look at `fsck` first, since a
dead store may have been removed after its data was given up. A store of an unknown format is no longer told to empty itself.

**Test.** `TestAnOlderBackupDoesNotMakeLiveStoresPassForRemovedOnes`.

**Cost.** A removed disk that has lost its file `STORE.seen`, and starts after a recovery, joins as a new store. That loses nothing.
