# `getxattr` gives the former ACL of a mount's top or a `--live` directory

**State** Fixed.

**Found by** An independent tester of the connectors (a model).

**Seen** After another mount's change, it did so until a `stat` of the directory or a path through it. So `getfacl` and all checks are right. ced2b657 has it too.

**Cause** The kernel keeps an ACL until it next asks for attributes, and a path that ends at a mount point sends no request.

**What was left to try** The kernel keeps no answer that an invalidation has crossed. But one with each answer would also make it discard others' answers for attributes, on which a directory's new mode depends. So that was not built.

## How it ended

Each answer about a live node's ACL now follows an invalidation, so the kernel keeps none (`preventCachingOfACL`). That also covers `fgetxattr`, and default ACLs.
The fear above is met by [the hand-over of permissions](../handing-over-permissions.md), which sees to a discarded answer. While one is under way, the invalidation waits for its end, or it could starve that.

Our first try only made the kernel ask. The mount then answered from attributes that could be a second old. So a call that is, or may be, `getxattr` asks the shard.

**Cost** One more system call for each step of a caller who is not the owner. A `getxattr` by such a caller takes a further round trip for each step of its path, and so does any call of hers that cannot be traced.

**Test** `TestAnACLIsReadAnewAtAMountPointAndByADescriptor` fails without it. The reproducer is in `testdata/fixed`.
