# Callers can hang if a mount and its guard are killed together

**State** Open.

**Kind** Hangs and crashes.

**Seen** On Linux 6.1, [before there was a guard](mappings.md#a-mount-that-dies-while-it-drops-pages). On 7.3 the same case frees its callers with the guard killed first, since a fatal signal ends the wait there. It was not run again on 6.1.
On 7.3 too they hang if the mount is killed during [its own lookup](bug-check-read-beside-overwrite-gives-zeros.md). With the guard alive they were freed. A user's mount has no guard where fusectl is not mounted, and says so.

**Cause** A thread that drops pages waits in the kernel for a request, and keeps the device open. Only the device's last close, or an abort, ends the connection.
A thread that calls its own mount does the same, on any kernel (`gauge.go`, and by the code `stores.go`).

**Fix** None. An abort needs a process that lives, and any number of guards can be killed together. Sending the notifications from another process, through a clone of the device, would not help: that clone keeps the connection
too, and with it the requests that nobody has read. So the only cure is to drop no pages, and nothing else takes an old page out of a mapping. This is reasoned, and nothing was built.

**Left to try:** the mount could call itself from a thread with a table of descriptors of its own, which lacks the device. That table would keep sockets and pipes open meanwhile. It was not built.

**Test** `TestAMountThatDiesWithItsGuardFreesItsCallers`. It is expected to fail on older kernels only (`scripts/old-kernel`).
`TestAMountThatDiesWithItsGuardDuringItsOwnLookupFreesItsCallers` is expected to fail on all.

**Known issue** Callers can, rarely, hang if a mount and its guard are killed at the same moment. `umount -f` frees them.
