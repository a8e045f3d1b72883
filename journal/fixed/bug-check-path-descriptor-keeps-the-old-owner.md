# A descriptor with `O_PATH` refuses a file's new owner, with no limit of time

**State** Fixed.

**Found by** an independent tester of the promises (a model), at ebf2288e.

**Seen** Another mount gave a file away. Through `/proc/self/fd`, its new owner still got EPERM from `chmod` after 8 s. So it was with an open FIFO.

**Cause** The kernel judges those calls by the owner that it holds. The poll that renews that covered only nodes with a handle, and these descriptors have none.

**Fix** The mount [finds such descriptors in procfs](../polling-kept-nodes.md), and polls their nodes too.

**Cost** One glance at a shard each half second while one is held, and about 1% of a core while such descriptors keep being opened.

**Test** `TestANewOwnerCanChmodThroughADescriptorWithoutAHandle`, also across a remount, and `TestAnInheritedFIFOGetsItsNewOwner`. Both fail without the fix.
