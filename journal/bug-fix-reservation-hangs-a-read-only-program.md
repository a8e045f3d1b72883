# A read-only program hangs under a reservation, and no kill ends it

**State** Partly fixed.

**Known issue** Hang or false error: In a reserved destination, a read-only mapping waits while another program on its mount has the file open with `O_RDWR`. End that, or delete the snapshot `.receiving-TIME`.

**Kind** Hang. Reservations caused it, and the last release lacks it.

**Found by** An independent tester of the copies' fixes (a model).

**Seen** 2 of 2. Under a dead mirror's reservation, a program maps a file through O_RDWR and touches it. A second on that mount maps it through O_RDONLY. That one still waits after the first is killed, and after its own SIGKILL, until the marker is deleted. The control, with both read-only, is right.

**Cause** `awaitUnreservedToFillLocked` waits until the reservation ends. The fill is the kernel's read-ahead, which keeps the pages locked and the dead program's handle open. The mount looked only whether its caller was dying, and that had gone.

**Fix** Any fill ends once its caller has gone. Whoever needs those pages then asks again, and the handle is released.
A mount in a container looks every 2 s whether any process of the host still has the file for writing. The first version lacked that, and its test failed there.

**What is left** While a living program has the file open with O_RDWR, every mapping of it on that mount waits. So it does after a kill, in a container without the host's procfs. A `read` does not wait.
Mappings of one inode share their pages, and FUSE tells of no store. So a page that the reader got could take [a store that nothing can save](fixed/bug-library-sync-drops-a-mapped-write.md).
An inode of its own for the reader would [miss the stores](fixed/bug-second-inode-of-a-reader.md) that follow the reservation. A write-back that waited for its end would hold up all changes of that mount, which may be the receiver's.
Those are all the choices, since the reader's page is either the writer's too or not, and a mapping can become writable with no request. The wait is the only one that loses nothing and misleads nobody.

**Test** `TestOthersAtADestination`, "read pages for which a killed program had waited". The reproducer said "right". It now leaves the first program alive, and is expected to fail.
