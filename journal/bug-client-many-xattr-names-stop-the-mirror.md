# One file with many extended attributes stops a mirror

**State** Open.

**Found by** An independent tester of the clients (a model). Line numbers are those of ced2b657.


**Kind** other broken promise. It is logged. It has the effect of copy-deep-hard-link-stops-the-mirror, and another cause.

**Promise** M1 and I1, with S44 (128 KiB of xattrs a file).

**Needs** any user sets attributes whose names add up to over 64 KiB. Removing the file does not help, since the mirror holds that snapshot.

**Seen** 2 of 2, with three tries each, and once by hand. With 200 names (50 KB) it is right.

**Cause** Linux lists at most 64 KiB of names, and the shards accept more. So `listxattr` (internal/snapshot/copier/attributes.go:152) gives E2BIG for good.
By hand, a name with a NUL, which the library's `SetXattr` accepts (client/xattr.go, `changeXattr`), stops a mirror too.

**Proposed fix** (not tried): have the shard refuse a name that takes the list beyond 64 KiB, and one with a NUL. Give operators a way past a snapshot that cannot be sent.

**Test** `TestReproducers/client-many-xattr-names-stop-the-mirror`, which is expected to fail.
