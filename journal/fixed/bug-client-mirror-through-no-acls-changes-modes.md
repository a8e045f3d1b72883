# `mirror` and `sync` through a `--no-acls` source stored wrong modes and ACLs, and succeeded

**State** Fixed.

**Found by** An independent tester of the clients (a model). Line numbers are those of ced2b657.


**Kind** wrong answer. After a failover, users are locked out of their files, and the true modes are gone with the first cluster.

**Promise** M1 (each copy equals its snapshot), I1, I4, I5. docs/importing.md covers only a *destination* with `--no-acls`, which is reported.

**Needs** plain use: a source mount with `--no-acls`, which docs/acls.md advises for nodes, and an ACL.

**Seen** 2 of 2, and once by hand. Both exit with 0. The copy has `other::---` for `r--`, and a narrower mask, so a user who reads the original is refused. The control leaves the flag out.

**Cause** internal/mount/acl.go:155 shows a narrowed mode, while the mount still serves the ACL. `keepAttributes` (internal/snapshot/copier/attributes.go) sets the ACL, and then that mode, which overwrites the mask and the others. By reading, later snapshots go as changes, so a better mount mends nothing.
By hand, `chmod u+x` on such a mount writes the narrowed mode back in the same way, and locks the others out on every mount.

**Fix** Where the source has an access ACL, the copier takes the permission bits from that.

A `chmod u+x` on such a mount still stores the narrowed bits. The mount sees only the whole new mode, and keeping the old bits would let in those whom a `chmod o=` was meant to shut out.

**Test** `acls.sh`, which copies from such a mount.

**Cost** None. Earlier copies stay wrong. One `sync --checksum` of a new snapshot mends the tree.
