# cp copied zeros where a mapping on the same mount had stored data

**State** Fixed.

**Seen** Every time, for a file that was made by `ftruncate` and filled through a mapping.

**Cause** `SEEK_DATA` and `st_blocks` knew nothing of the kernel's dirty pages.

**Fix** While a mappable file has pages, both report all of it as data.

**Test** `TestMappingsLoseNothing` ("stores are no holes") in `internal/lab/e2e/mounts/stores_test.go`. It fails without the fix. The reproducer says "right".

**Cost** A copy of such a file is not sparse.

**Attack** A second reader read the fix and reran the reproducer, which says "right". Its test also passes on Linux 6.1.
