# POSIX ACLs

## The problem

The mount refused ACLs, so `cp -a` and `rsync` fell back to the mode. The group bits of a file with an ACL are its mask. So a
0600 file that was shared with one user arrived as 0660, open to its whole group.

## Where they are kept

ACLs are extended attributes of the inode. Snapshots, rollbacks, clones, diffs, read leases and the weight of a command already
handle those, and needed no change. The shard checks each ACL, and applies a default ACL or the umask when it makes a file. The kernel
cannot do that, because another mount may be changing the directory's default.

Three entries of an ACL repeat the mode. Linux rewrites them at each `chmod`. We store them empty, and fill them in when the ACL is read.
So no code that changes a mode has to know of ACLs.

## Who enforces them

| Option | Cost | |
|---|---|---|
| The kernel (`FUSE_POSIX_ACL`) | A request for each step of a path that the caller does not own | Chosen |
| The mount, without `default_permissions` | None | FUSE names only the caller's first group. The others are in procfs, which [we no longer trust](no-names-in-the-kernel.md). |
| The kernel, by a narrower mode | None | Safe, but an ACL then gives nobody anything. This is `--no-acls`. |

We wanted files without ACLs to cost nothing, and **missed that for callers who are not the owner**. The kernel forgets an inode's ACL
whenever it checks a name again, and it checks every live name in every call. A lookup's answer has no way to say that there is no ACL.
So the kernel sends `GETXATTR` after each `LOOKUP`, unless the caller owns the inode or its group bits are 0. The mount answers from the
record that the lookup has just used, without a server. The same forgetting is why a `setfacl` is seen at once on every mount.

These are the requests of one call on a path of four names, in directories that root owns. They were counted with `realmfs mount --trace` on Linux 7.3.

| | Before | As the owner | As another user | With `--no-acls` |
|---|--:|--:|--:|--:|
| `stat` | 4 | 4 | 8 | 4 |
| Saving a new file with one write | 10 | 10 | 14 | 10 |

Two tasks of `realmfs bench --scenario launch`, whose user owns the files, made 14,776 lookups and no `GETXATTR`. Every kind of request had the
same count with `--no-acls` as without.

## A wrong guess

We expected the comparison with a local disk to find mistakes in inheritance. It found none there, and found instead that
[a former owner could still `chmod`](bugs.md#a-files-former-owner-could-still-chmod-it), which had nothing to do with ACLs.
