# Opening a hard link of a mapped file gave ESTALE

**State** Fixed.

**Seen** Every time, with 60 links.

**Cause** A file with more than 16 other known names is taken to have moved, and one retry forgot only 17 of them.

**Fix** That of [the open of a moved file](bug-check-open-of-moved-file-gives-estale.md): the second lookup never gives a stand-in.

**Test** `TestReadsOfChangingFiles` ("every link of a mapped file can be opened") in `internal/lab/e2e/mounts/reads_test.go`. It fails without the fix. The reproducer says "right".

**Cost** None known.

**Attack** A second reader read the fix and reran the reproducer, which says "right". Its test also passes on Linux 6.1, and on mounts in a pid namespace.
