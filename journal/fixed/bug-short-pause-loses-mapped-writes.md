# A pause of 10 s loses mapped writes

**State** Fixed.

**Seen** A mount was stopped for 12 s while it mapped and truncated files to which others appended. When it went on, `msync` gave EIO, stores were gone, and it refused all changes until a reset. That broke S20.
It took three pauses in one run, and one in another. bd3f0ca6 has the same code, but passed its one pause.

**Found by** An [independent check](../check-of-the-last-fixes.md) (a model).

**Cause** A reclaim gives the lease up [after 10 s of the time that the shard counts](bug-ledger-outage-fails-a-mapped-write.md), and the shard counts the holder's own pause. So one that was under way ended as the mount woke, before the kernel had a chance.

**Fix** The mount must also have had four answers to its checks, which are 2.5 s apart. It gets none while it is paused or cut off. Once the shard has counted 25 s, two will do, since a fence would cost more.

**Measured** No error or loss in 11 further pauses of the same load.

**Cost** After an absence, a reclaim that the kernel never finishes keeps other mounts waiting for up to 7.5 s longer.

**Test** `TestAClientThatWasAwayFinishesItsReclaim`. Its two pauses fail without the fix. Its cuts passed before too.
