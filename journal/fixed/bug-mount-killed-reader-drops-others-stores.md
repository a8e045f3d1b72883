# Killing a reader threw away another program's mapped stores, and its fsync then gave EINTR for ever

**State** Fixed.

**Seen** Every time, if the kill fell into a stall of the metas.

**Cause** The dying process's close sent the write-back, which was then given up as if it were that process's own call.

**Fix** A write-back ends only with the mount.

**Test** `TestAKilledReaderCostsAMappingNothing` in `internal/lab/e2e/mounts/stores_test.go`. It fails without the fix. The reproducer says "right".

**Cost** A killed process whose close finds dirty pages waits for the servers, and so does a write to that file behind it.

**Attack** A second reader read the fix and reran the reproducer, which says "right". The test could hang, if its page fault waited for the paused meta while the collector stopped the world. It now loads the page first.
