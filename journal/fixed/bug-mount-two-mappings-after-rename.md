# Two mappings on one mount lost each other's stores, after another mount had renamed the file

**State** Fixed.

**Seen** Every time, if the first mapping had not been touched before the rename.

**Cause** A moved file got a second inode, with pages of its own, unless it already had pages.

**Fix** Any open file keeps its inode. An open for reading and writing is also checked as it is counted, and sent back if another inode of the file has such a handle.

**Test** `TestMappingsLoseNothing` ("untouched mappings share their pages after a rename") in `internal/lab/e2e/mounts/stores_test.go`. It fails without the fix. The reproducer says "right".

**Cost** None known.

**Attack** A second reader read the fix and reran the reproducer, which says "right". Its test also passes on mounts in a pid namespace.
