# Bytes that read() put into a shared mapping were lost if somebody ran ls -l

**State** Partly fixed.

**Seen** 30,000 to 190,000 bytes of a 64 MiB copy were zeros, after `msync` had succeeded.

**Cause** A direct read pins the pages that it fills. The kernel dropped them meanwhile, because a `stat` had told it the mtime of the mount's own write-back.

**Fix** While a file is mappable, the kernel is told no new mtime. Callers of `stat` still get it.

The kernel also drops all pages at each `mmap` of a direct handle, and the mount must drop them when another client has changed the file. FUSE tells of neither the `mmap` nor where a read
goes, so the mount can neither prevent that loss nor see it. Cached handles would avoid the first, at the price of [zeros](bug-check-read-beside-overwrite-gives-zeros.md) and of cut writes.
**Direct reads have widened this**: it took `O_RDWR` descriptors for the source and for the `mmap`, and now any will do.

**Test** `TestRacesWithTheKernelsCache` ("a read into a mapping stays beside a stat") in `internal/e2e/mounts/races_test.go`. It fails without the fix. The reproducer says "right".
`TestAReadIntoAMappingStaysBesideAnotherMmap` in `internal/e2e/mounts/known_test.go` is expected to fail.

**Cost** None known.

**Known issue** Bytes that `read` puts straight into a shared mapping can be lost without an error, if the mapped file is mapped again or resized on that machine just then, or another mount changes it. Read into a buffer, and copy.

**Attack**
