# Writes under O_DSYNC were undone by a mapping of other bytes

**State** Fixed.

**Seen** 8% to 20% of the confirmed writes were gone.

**Cause** The kernel copies such a write into its page before it sends it. An `mmap` dropped the page in between, a fault read the old bytes, and a write-back saved them.

**Fix** Write-backs leave those bytes out, as they do a direct write's. The pages are dropped at the fsync with which the kernel ends the write, since it keeps one locked until then.
These handles must stay cached: only that fsync shows where a long write ends.

**Test** `TestRacesWithTheKernelsCache` ("writes under O_DSYNC stay beside new mappings") in `internal/e2e/mounts/races_test.go`. It fails without the fix. The reproducer says "right".

**Cost** Such a write drops its pages if the file is open for reading and writing.

**Attack**
