# A snapshot has a client's done marker without the mapped stores that came before it

**State** Open.

**Kind** Broken promise.

**Promise** P2. docs/semantics.md makes an exception for stores that the kernel has not passed on.

**Needs** No fault. A program stores to a mapping, and writes another file before `msync`, `munmap` or `close`. The kernel keeps such pages for about 30 s. A local disk after a crash is no better.

**Seen** Every time, also in a snapshot that the same mount asks for.

**Cause** The mount hears of a store only at write-back (internal/mount/data.go:124), and nothing asks the kernel for it before a later write is committed. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Before a commit that follows any other change, and before this mount's own snapshot, make the kernel write back every file for which `mayBeMapped` holds, and put those bytes into the same step.
Mounts without mappings pay nothing. That puts each store before all that was issued after it. The order among stores that race with the write-back cannot be known, so P2 stays inexact for those.
Traps: `ForgetPages` does write back, but also drops the pages, which is slow and loses pinned ones (mount-read-into-mapping-lost); a helper's `sync_file_range` does neither.
The write-back needs the file's lease, so a paused client could then hold up this mount's saves. Not tried.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/mount-mapped-store-missing-before-done/run`. It is expected to fail.

**Known issue** A snapshot can have a later file without earlier stores to a mapping. Call `msync` before writing a `done` marker.
