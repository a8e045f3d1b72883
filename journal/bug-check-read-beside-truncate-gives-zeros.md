# A read beside a truncation on the same mount gave zeros

**State** Partly fixed.

**Seen** Up to 1 MiB of zeros, in a quarter of the truncations.

**Cause** The mount answered short while the kernel still had the old size, and the kernel takes no size from a read during a truncation.

**Fix** Reads are direct, as for [the read of a file that is saved again](bug-check-read-beside-overwrite-gives-zeros.md). A read that must use the cache is not answered short until the truncating thread has
made its next request, which shows that the kernel has the new size. It may make none, and FUSE gives no other sign, so after 250 ms it is taken to have woken.
Without that wait, `sendfile` still got 1 MiB of zeros.

**Test** `TestRacesWithTheKernelsCache` ("nor has one that is truncated") in `internal/e2e/mounts/races_test.go`. It fails without the fix. The reproducer says "right".
The last two cases of `TestPagesEndShortOnlyWhereTheKernelWillKnow` cover the wait. `TestCachedReadsOfShrinkingFiles` in `internal/e2e/mounts/known_test.go` marks what is left, which has not shown since.

**Cost** That of direct reads. A truncation can take 250 ms longer while somebody reads the file through the cache.

**Known issue** If a program that truncates a file gets no processor for 250 ms just then, a `sendfile` or `splice` of that file on the same machine (or a read, before Linux 6.6 or if the file is mapped for writing there) can get zeros. Don't truncate files that are being copied.

**Attack** A second reader read the fix and reran the reproducer, which says "right". `cp` no longer [uses the cache](bug-check-read-beside-overwrite-gives-zeros.md) as a rule. One more run of the marked test showed nothing.
Nor did six runs with plain reads of a file that was mapped for writing, though those are cached.
