# Mapped writes were lost when their file was moved out of the writer's subtree

**State** Fixed.

**Kind** Lost data.

**Found by** An independent tester of the clients (a model).

**Seen** A mount with a limited credential wrote to a mapping. Another mount moved the file out of that subtree. The write was never saved, against T7.

**Cause** The shard lets only the lease's holder finish such a file. A mapper had only a mark, and asked for the lease at its write-back.

**Fix** A mapper now [holds the lease](../mapped-pages-under-the-lease.md) for as long as it has pages. A page that it got without the lease, beside an unreachable writer, still fails with ESTALE.

**Test** `TestMappedWritesAreSavedWhenTheirFileIsMovedOut`.

**Cost** None of its own.
