# An append that waits for a fault holds up other files

**State** Open.

**Known issue** Hang or false error: Before Linux 6.16, an `RWF_APPEND` that waits for a mapping's fault also holds up the mount's other changes, for over 40 s if several files do so. Once a mount stood still for 60 s with `O_APPEND` alone.

**Found by** An [independent check](check-of-the-last-fixes.md#leads) (a model), on an untraced mount that took an old kernel's paths on Linux 6.18. It has no test, since it shows only in its times.

**Cause** The append has the inode's lock [until the fault fails](limits/bug-fault-fails-beside-a-cached-append.md). A change to any file waits for that file's mapped writes, and the probe of `internal/mount/held_back.go` waits for that lock.
The [one round with `O_APPEND` alone](check-of-the-last-fixes.md#two-rounds-that-are-not-explained) left no stacks, and may have another cause.
