# One file with many extended attributes stopped a mirror

**State** Fixed.

**Found by** An independent tester of the clients (a model). Line numbers are those of ced2b657.


**Kind** other broken promise. It is logged. It has the effect of copy-deep-hard-link-stops-the-mirror, and another cause.

**Promise** M1 and I1, with S44 (128 KiB of xattrs a file).

**Needs** any user sets attributes whose names add up to over 64 KiB. Removing the file does not help, since the mirror holds that snapshot.

**Seen** 2 of 2, with three tries each, and once by hand. With 200 names (50 KB) it is right.

**Cause** Linux lists at most 64 KiB of names, and the shards accept more. So `listxattr` (internal/snapshot/copier/attributes.go:152) gives E2BIG for good.
By hand, a name with a NUL, which the library's `SetXattr` accepts (client/xattr.go, `changeXattr`), stops a mirror too.

**Fix** From level 3 on, a shard refuses a name that Linux could not list: ENOSPC beyond 64 KiB, as ext4 gives, and EINVAL for a NUL. A mount no longer lists the names that only the library can set and no program can read.
docs/mirror.md says how to get past a snapshot that has such a file already.

**Test** `TestMirror/no_extended_attribute_stops_it`.

**Cost** Format level 3, and a limit on the names of one file.
