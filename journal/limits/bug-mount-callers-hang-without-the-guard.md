# Callers can hang if a mount and its guard are killed together

**State** A limit.

**Kind** Hangs and crashes.

**Seen** On Linux 6.1, [before there was a guard](../mappings.md#a-mount-that-dies-while-it-drops-pages). On 7.3 the same case frees its callers with the guard killed first, since a fatal signal ends the wait there. It was not run again on 6.1.
On 7.3 too they hung if the mount is killed during [its own lookup](../bug-check-read-beside-overwrite-gives-zeros.md). With the guard alive they were freed. A user's mount has no guard where fusectl is not mounted, and says so.

**Cause** A thread that drops pages waits in the kernel for a request, and keeps the device open. Only the device's last close, or an abort, ends the connection.
A thread that calls its own mount does the same, on any kernel (`gauge.go`, and by the code `stores.go`).

**Fix** The mount calls itself only from threads with tables of descriptors of their own (`internal/mount/device/apart.go`). Those have nothing but the standard three and the two of Go's poller, which the runtime uses on any thread.
So a kill closes the device, and that frees the callers and the thread. It takes `close_range`, from Linux 5.9, and procfs. Without those, the calls need the guard as before.

For notifications no fix is possible. The thread is inside a write to the device, which keeps that open whatever table it has. An abort needs a process that lives, and any number of guards can be killed together.
Sending them from another process, through a clone of the device, would not help: that clone keeps the connection too, and with it the requests that nobody has read. So the only cure is to drop no pages, and nothing else takes an old page out of a mapping.
On 7.3 a trace showed such a thread in `invalidate_inode_pages2_range_killable`, and a kill freed it. By the code, raising a size and taking a name away still wait there for a lock, and no signal ends that.

A mount that starts clears a dead one from its directory (`internal/mount/device/dead.go`), so restarting a container frees the callers. It asks for an extended attribute that a living mount answers from memory.
ENOTCONN shows a death at once. Silence could be a pause, so it aborts only after 30 s, the longest pause that S20 covers. Such a mount may not have been fenced yet, as during an outage. It then loses unconfirmed writes that it could have saved, and its writers get errors. `dead_test.go` there has both.

**Test** `internal/lab/e2e/mounts/guard_test.go` has the mount's own lookup and its own write-back. Both fail without the fix. `TestThreadsApartLackTheProcesssDescriptorsAndKeepTheRuntimes` runs the collector on such threads.
`TestAMountThatDoesNotAnswerIsClearedAndItsCallersFreed` pins the rest.

**Cost** Each of the mount's calls to itself changes threads. It keeps as many such threads as it has ever needed at once.

**What is left** Callers can, rarely, hang if a mount and its guard are killed at the same moment, mostly on older kernels. A new mount at that directory frees them after 30 s, and `umount -f` at once.

**Attack** A runtime that used another descriptor on an arbitrary thread would crash the mount. A second reader knows of none in Go 1.26: a locked thread starts no other thread itself and runs no other goroutine or finalizer,
signals wake by futex, and only the monitor's thread reads the cgroup's files. The copies keep no lock or pipe but the standard three, and closing one frees no lock of the original's. The tests passed 12 times on a busy machine.
[New owners could take any number of these threads](../fixed/bug-mount-new-owners-take-a-thread-each.md), which is fixed.

The reasons why notifications cannot be fixed hold, with one addition. From Linux 6.15 a mount may ask the kernel to abort once a request has waited for some time, which needs no living process.
But calls wait without limit here, for a lock or through an outage, so that would end healthy mounts. It was not built.

**Why the rest is a limit** Only a living process can abort the connection. A new mount cannot do that sooner than after 30 s, since a dead process with a thread in the kernel keeps its locks, and looks like a paused one from another container.
