# Two mounts' plain writes cost other programs their mapped writes

**State** Fixed.

**Fix** No ring gets pages without the lease any more: a copy [takes its leases first](../no-page-without-the-lease.md#rings-of-copies). The guess at untraced writes is gone.
`TestCrossedCopiesCostNoOtherThreadItsMappedWrite` fails without that, traced or not, and `TestUnseenWritesThatStallCostNoBystanderItsMappedWrite` passes. The rest of this file tells of the first fix.

**Found by** An independent tester of the promises (a model).

**Seen** With no fault, in 3 runs of 3. On each of two mounts, one program stored to a mapped file, and another wrote to the other mount's file from its own memory. A store was dropped, and the mount gave EIO. The last release was right.

**Cause** The clients saw [a ring of copies](bug-fix-crossed-copies-from-mappings-deadlock.md) where there was none. Any write that was between two pieces, however briefly, counted as waiting for any fill of its mount. That fill then got its page without the lease.

**The first fix** The write's buffer must lie in a mapping of the fill's file. Where procfs does not show the buffer, the lease must also have been awaited for 1.5 s. A true ring lasts, and a false one ends with either write.

**What that left** Two writes that the mount cannot see, and that both stall for so long for another reason. Their requests are those of a true ring, which would otherwise wait until the writes are cut.

**Test** `TestCrossedPlainWritesCostNoBystanderItsMappedWrite` fails without the fix. Both of the tester's reproducers say "right".

**Cost** A true ring of unseen copies takes 1.5 s longer.

**Attack** An independent tester of the fix (a model) lost the same writes on plain mounts, in an outage of the stores. One slow look in procfs made the mount guess. It now waits for the look.
