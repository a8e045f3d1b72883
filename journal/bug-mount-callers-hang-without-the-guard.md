# On older kernels, callers can hang if a mount and its guard are killed together

**State** Open.

**Kind** Hangs and crashes.

**Seen** On Linux 6.1, [before there was a guard](mappings.md#a-mount-that-dies-while-it-drops-pages). On 7.3 the same case frees its callers with the guard killed first, since a fatal signal ends the wait there. It was not run again on 6.1.

**Cause** A thread that drops pages waits in the kernel for a request, and keeps the device open. Only the device's last close, or an abort, ends the connection.

**Fix** None. An abort needs a process that lives, and any number of guards can be killed together. Sending the notifications from another process, through a clone of the device, would not help: that clone keeps the connection
too, and with it the requests that nobody has read. So the only cure is to drop no pages, and nothing else takes an old page out of a mapping. This is reasoned, and nothing was built.

**Test** `TestAMountThatDiesWithItsGuardFreesItsCallers`. It is expected to fail on older kernels only (`scripts/old-kernel`).

**Known issue** On older kernels, such as 6.1, callers can hang if a mount and its guard are killed at the same moment. `umount -f` frees them.
