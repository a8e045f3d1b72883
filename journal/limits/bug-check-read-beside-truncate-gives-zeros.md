# A read beside a truncation on the same mount gave zeros

**State** A limit.

**Known issue** Wrong answer, by a race: Beside a truncation on the same machine, `sendfile` or a cached read can get zeros, as on ext4.

**Seen** Up to 1 MiB of zeros, in a quarter of the truncations.

**Cause** The mount answered short while the kernel still had the old size, and the kernel takes no size from a read during a truncation.

**Fix** Reads are direct, as for [the read of a file that is saved again](../bug-check-read-beside-overwrite-gives-zeros.md). A read that must use the cache is not answered short until the mount has
measured that the kernel has the new size. Before, the truncating thread was taken to have woken after 250 ms.

**No fix is left for the rest.** `splice` puts references to pages into a pipe, and `fuse_do_setattr` calls `truncate_pagecache`, which clears the rest of the last page in place. So a pipe's bytes
turn to zeros, as they do on a local disk. The mount cannot take that page away first. During the request the kernel holds back write-backs, so dropping a page that has stores would never end, and
a clean page can be read again between the drop and the kernel's clearing. A file that is written again after the truncation also meets the race with a growing size that the other entry describes.

**Test** `TestRacesWithTheKernelsCache` ("nor has one that is truncated") in `internal/lab/e2e/mounts/races_test.go`. It fails without direct reads. The reproducer says "right".
`TestPagesEndShortOnlyWhereTheKernelsSizeHasBeenMeasured` has a truncation whose caller sleeps for an hour. `TestSplicedBytesOutlastATruncation` in `internal/lab/e2e/mounts/known_test.go` is expected to fail,
and `TestCachedReadsOfShrinkingFiles` marks the race, which has not shown.

**Cost** That of direct reads, and of measuring the kernel's size once after a truncation, if the last page is read through the cache.

**Limit** A truncation on the same machine turns the bytes that it removes from the last page into zeros, also for a `sendfile`, a `splice` or a read through the kernel's cache that has already taken that page. ext4 does the same. Don't truncate files that are being copied.

**Attack** A second reader read the fix and reran the reproducer, which says "right". `cp` no longer [uses the cache](../bug-check-read-beside-overwrite-gives-zeros.md) as a rule. One more run of the marked test showed nothing.
Nor did six runs with plain reads of a file that was mapped for writing, though those are cached.
A further reader attacked [the measuring](../bug-check-read-beside-overwrite-gives-zeros.md), and the reproducer still says "right". The source of `fuse_do_setattr` and `fuse_splice_read` is as described above.

**Since then** It was run on ext4: after `splice` of "first second" and a truncation to 5 bytes, the pipe has "first" and seven zeros. `TestATruncationClearsOnlyTheSplicedBytesThatItRemoves` has replaced the marked test. Another mount's truncation leaves the pipe alone ("bytes in a pipe stay" in `TestAnOpenFileFollowsAnotherMountsTruncation`).
