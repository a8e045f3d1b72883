# After a lock the kernel kept the old size, so confirmed stores were lost and mappings got SIGBUS

**State** Fixed.

**Seen** A store at byte 150 of 200 was gone after `msync`, `sendfile` gave 100 bytes, and a load inside the file got SIGBUS.

**Cause** A lock only marked the attributes as old. Page faults, `sendfile` and write-backs never ask for them.

**Fix** The mount drops old pages and then raises the kernel's size, with `FUSE_NOTIFY_STORE` of the last byte. It passes that byte at an address that cannot be read. The kernel raises the size
first and then fails to fetch it, so no store is asked and no dirty byte is replaced. Linux 6.1 and 7.3 do it in that order; the test would show one that does not.
Sending the true byte made `stat` wait for the stores. The other way round, a write-back is cut off at the file's true end.

**Test** `TestReadsOfChangingFiles` ("a lock brings the new length") in `internal/lab/e2e/mounts/reads_test.go`. It fails without the fix. So does "another mount's truncation stays" of `TestMappingsLoseNothing`. The reproducer says "right".

**Cost** Two notifications when an open file has grown. If a page is being read or written back just then, `stat` waits for that too, and can be killed.

**Attack** A second reader read the fix and reran the reproducer, which says "right". The push works on Linux 6.1 too. With the stores paused, the second `stat` that waited for a page could not be killed: [that is fixed](bug-mount-killed-stat-waits-for-a-page.md).
