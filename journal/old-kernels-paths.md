# The paths of kernels before 6.6

Those kernels refuse a shared mapping of a direct handle, so every handle that can read is cached. Rocky 9 is among them, and CI never ran those paths.
`REALMFS_TEST_OLD_KERNEL=1` now makes a mount take them on any kernel. It does not imitate the copied write-backs of kernels before 6.16, for which there is `scripts/old-kernel`.

## A reader that has the lease

A read through `O_RDWR` is a fill there, and [made its frame unfinished](fixed/bug-reader-makes-a-frame-unfinished.md).

| Option | Verdict |
|---|---|
| Direct handles for `O_RDWR` | `mmap` would fail. |
| No lease if procfs shows a `read` | The page stays, and a later mapping could store to it [without the lease](no-page-without-the-lease.md). |
| No fill ever makes a file unfinished | Simpler, but on newer kernels a mapper is known from its first page, and would no longer be. |
| **The lease of a cached handle's fill counts only from its first change** | Chosen. The inode lists such sessions as `readers`. It needs no look at the caller. |

The test of that, and those of truncations beside mapped writes, also pass on Linux 6.1.

## Small writes through `O_RDWR`

Unaligned writes through `O_RDWR` took 10.8 s for 2 MiB on Linux 6.1, against 0.9 s through `O_WRONLY`, in an emulated guest.

A cached write leaves pages that a mapping can change unseen, and the next write must follow those stores (P2). So each write has the file's other pages written back, through a descriptor of the mount's own.
Getting that took a lookup, which is three requests, and an unaligned write took a second one to learn the kernel's size. Each write also looked in procfs for other mapped files, even if there were none.

**Decision** A node keeps that descriptor while it has a cached writer (`internal/mount/kept_ways.go`), and the look is made only if another file is mapped.

Median µs for a write, with `REALMFS_TEST_OLD_KERNEL=1` on four cores of a noisy machine, in turn. Through `O_WRONLY` it is 22.

| | Before | With the kept descriptor, beside the first run before | **And without the look**, beside the other two |
|---|---|--:|---|
| 4,096 bytes | 1,035, 523, 678 | 259 | 155, 287 |
| 5,000 bytes | 1,283, 907, 1,102 | 379 | 308, 583 |
| 1,000 bytes, which fill no page | 108, 100, 96 | 109 | 34, 83 |

**That is still about ten times a direct write.** Each has an open, a sync and a release on another thread. A true old kernel needs the release, since only that shows that its copies of the pages have been answered.
To spare them, the sync would have to come once before each cut, and not before each write. The log would then have to wait for the kernel wherever it divides a run. We did not build that.
