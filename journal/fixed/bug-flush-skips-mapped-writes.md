# A flush and a rollback missed mapped writes, which then landed in the rolled-back file

**State** Fixed.

**Breaks** S4, S35, B10.

**Seen** Every time, with no fault. One mount wrote to a mapping of an existing file. Another's `snapshot create --flush` lacked that write, and so did the undo snapshot of a rollback. Afterwards it was in the live file, and nobody had an error.

**Cause** The shard asked only the holders of leases to flush, and a mapper took its lease at the write-back. A mount that was asked did not write its mappings back either.

**Fix** [A mapper has a mark at the shard](../mapped-writers.md). A flush asks the holders of marks too, and they write their mappings back. A rollback replaces the file, so a later write-back gets ESTALE.

A mount that has lost its session must go on reading, so it gives out pages at once and gets the mark with its next session. A rollback in between does not know of that mapping.

**Test** `TestAnotherMountsFlushAndRollbackFindMappedWrites` in `internal/lab/e2e/mounts` fails without the fix. `internal/lab/sim/mapped_test.go` has late and repeated requests, and mappers that need each other's leases.
