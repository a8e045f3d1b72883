# `getxattr` gives the former ACL of a mount's top or a `--live` directory

**State** Open.

**Found by** An independent tester of the connectors (a model).

**Seen** After another mount's change, it did so until a `stat` of the directory or a path through it. So `getfacl` and all checks are right. ced2b657 has it too.

**Cause** The kernel keeps an ACL until it next asks for attributes, and a path that ends at a mount point sends no request.

**What is left to try** The kernel keeps no answer that an invalidation has crossed. But one with each answer would also make it discard others' answers for attributes, on which a directory's new mode depends. So that was not built.

**Test** `TestReproducers/connector-mount-point-keeps-an-old-acl` is expected to fail.
