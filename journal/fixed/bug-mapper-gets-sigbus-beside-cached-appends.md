# A mapping gets SIGBUS beside its mount's cached appends, when another mount lengthens the file

**State** Fixed.

**Found by** [A check of the rules on pages](../check-of-pages-and-callers.md) (a model). It needs no fault: six programs on three mounts met it three times in 25 s. Nothing was lost. bd3f0ca6 gave the page, and [could lose a store to it](bug-store-beyond-the-kernels-size-is-cut.md).

**Cause** A fill has the last page locked, and [waits for the kernel's size](../size-before-the-page.md). That waits for a cached append or for the mount's own cut, either of which needs the page.
The fill fails after 2 s. The kernel tries it again, but nearly always locks the page before the waiter has woken.

**Test** `TestAFaultSucceedsWhileAnAppendWaitsForItsPage` forces the append's cycle, and `TestAMappingFollowsCachedAppendsOfTwoMounts` is a load, in which four of six programs died in a minute, and none at bd3f0ca6.

## How it ended

[Neither cycle forms](../appends-past-the-pages.md): an appending handle is direct, and nobody can lengthen a file during a cut.
An append [through a handle that was not opened for that](../limits/bug-fault-fails-beside-a-cached-append.md) can still fail a fault.

**Test** Those two, `TestAFaultSucceedsBesideAnAppendAsOnAnOldKernel`, and `TestAFillNeverWaitsForACutThatWaitsForItsPage` for the cut.
