# Old contents came back after an open with O_TRUNC

**State** Fixed.

**Seen** In 10% to 28% of the rounds, a file that had been rewritten with 3 bytes had its old size.

**Cause** The kernel does not wait for write-backs at such an open, so one could reach the log after the truncation.

**Fix** No write-back lengthens a file, and after such an open none is saved of a page that was read before it. Letting the kernel truncate by a separate request was rejected:
that names no handle, so an empty file would be committed and count as finished.

**Test** `TestRacesWithTheKernelsCache` ("O_TRUNC is not undone") in `internal/lab/e2e/mounts/races_test.go`. It fails without the fix. The reproducer says "right".

**Cost** None known.

**Attack** A second reader read the fix and reran the reproducer, which says "right".
