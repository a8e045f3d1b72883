# Bytes that read() put into a shared mapping were lost if somebody ran ls -l

**State** Partly fixed.

**Seen** 30,000 to 190,000 bytes of a 64 MiB copy were zeros, after `msync` had succeeded.

**Cause** A direct read pins the pages that it fills. The kernel dropped them meanwhile, because a `stat` had told it the mtime of the mount's own write-back.

**Fix** While a file is mappable, the kernel is told no new mtime. Callers of `stat` still get it.

The kernel also drops all pages at each `mmap` of a direct handle, and the mount must drop them when another client has changed the file. FUSE tells of neither the `mmap` nor where a read
goes, so the mount can neither prevent that loss nor see it. Cached handles would avoid the first, at the price of [zeros](bug-check-read-beside-overwrite-gives-zeros.md) and of cut writes.
**Direct reads have widened this**: it took an `O_RDWR` descriptor for the source, and now any will do. They widened it to the `mmap` of any reader too. That is undone for
descriptors that are opened for reading once the mapping is in use: those are cached.

**Test** `TestRacesWithTheKernelsCache` ("a read into a mapping stays beside a stat") in `internal/e2e/mounts/races_test.go`. It fails without the fix. The reproducer says "right".
`TestAReadIntoAMappingStaysBesideAnotherMmap` in `internal/e2e/mounts/known_test.go` is expected to fail.

**Cost** Those cached readers can get [zeros](bug-check-read-beside-overwrite-gives-zeros.md) if the file shrinks, as rarely as `sendfile` does.

**Known issue** Bytes that `read` puts straight into a shared mapping can be lost without an error, if the mapped file is resized on that machine just then, or mapped again by a writer or an earlier reader, or another mount changes it. Read into a buffer, and copy.

**Attack** A second reader read the fix and reran the reproducer, which says "right". A reader's `mmap` lost 4 MB of a 64 MiB copy, and now loses nothing ("and beside a reader's mmap" in `TestRacesWithTheKernelsCache`). A writer's still does.
Two cures for the rest were rejected untried. A cached source brings the zeros back, since nothing tells at the open where its reads will go. Finding the destination in procfs and writing the bytes there costs two looks for each read, and a wrong guess would damage a file.
**Judgement:** direct reads stay. The old bug gave wrong bytes to up to 3% of ordinary reads beside an ordinary save. This one needs a `read` straight into a shared mapping, and a change to that file at that moment.
