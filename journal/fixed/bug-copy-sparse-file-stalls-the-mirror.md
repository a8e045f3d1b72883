# One huge empty file stalled a mirror

**State** Fixed.

**Found by** An independent tester of copies and gateways (a model). Line numbers are those of ced2b657.

Any user runs `truncate -s 1000T`. The mirror then sits in one `lseek(SEEK_DATA)`, logs nothing, and sends no snapshot.

**Kind** crash or hang.

**Promise** M1 (docs/mirror.md) and I1 (holes are kept).

**Needs** plain use, with a size within the file system's limit, and no quota.

**Seen** 2 of 2 for 90 s. Once by hand it was in that call after 11 minutes, and SIGTERM had not ended it. With 1 GiB it is right.

A second tester (a model) saw `snapshot diff` hang on such a file after a rollback.

**Cause** client/holes.go:44, `Find`, steps through every MiB, and asks the shard for each page of the map, even if the file has no object.

**Fix** A shard that is asked for an empty page of a file's map says where the next object is. `SEEK_DATA`, both diffs and a rollback's comparison jump there. The copier compares only what is data on either side.

**Test** `TestMirror/a_huge_hole_takes_no_time`.

**Cost** One more field in a reply.
