# One huge empty file stalls a mirror

**State** Open.

**Found by** An independent tester of copies and gateways (a model). Line numbers are those of ced2b657.

Any user runs `truncate -s 1000T`. The mirror then sits in one `lseek(SEEK_DATA)`, logs nothing, and sends no snapshot.

**Kind** crash or hang.

**Promise** M1 (docs/mirror.md) and I1 (holes are kept).

**Needs** plain use, with a size within the file system's limit, and no quota.

**Seen** 2 of 2 for 90 s. Once by hand it was in that call after 11 minutes, and SIGTERM had not ended it. With 1 GiB it is right.

**Cause** client/holes.go:44, `Find`, steps through every MiB, and asks the shard for each page of the map, even if the file has no object.

**Proposed fix** (not tried): have the shard return the next index that has an object. A shortcut for files with no data leaves the bug. By reading, these also take time by size: `staleObjects` (compare/exact.go:142), `sameObjects` (compare/tree.go:215), and `sameBytes` (copier/contents.go:280), which reads every hole after an interrupted transfer.

**Test** `TestReproducers/copy-sparse-file-stalls-the-mirror`, which is expected to fail.
