# A read-only program hangs under a reservation, and no kill ends it

**State** Open.

**Kind** Hang. Reservations caused it, and the last release lacks it.

**Found by** An independent tester of the copies' fixes (a model).

**Seen** 2 of 2. Under a dead mirror's reservation, a program maps a file through O_RDWR and touches it. A second on that mount maps it through O_RDONLY. That one still waits after the first is killed, and after its own SIGKILL, until the marker is deleted. The control, with both read-only, is right.

**Cause** By reading: `awaitUnreservedToFillLocked` waits until the reservation ends. The fill is the kernel's read-ahead, which no kill interrupts, and which keeps the pages locked and the dead program's handle open.

**Fix** None yet. The wait stays, since without it [a store to a mapping is lost](bug-library-sync-drops-a-mapped-write.md), which is worse.
One idea is untried: fail such a read-ahead at once, so that only the fault's own read waits. But the mount can tell the two apart only by their length, so a file of one page would still hang.

**Test** `TestReproducers/fix-reservation-hangs-a-read-only-program`, which is expected to fail.
