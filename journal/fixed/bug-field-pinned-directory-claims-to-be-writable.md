# `access` said that a pinned directory could be written

**State** Fixed.

**Found by** A trial with real programs (a model).

**Seen** matplotlib asked whether it could write its cache in a pinned directory, was told yes, and died of EROFS.

**Cause** The kernel answers `access` by the mode and the mount's flags. The binds were writable, and only the mount refused changes.

**Fix** Pinned binds are remounted read-only. `mount_setattr` would be one call, but needs Linux 5.12, and the manual promises 5.6. A remount must repeat `nosuid` and the like, which come from the table of mounts.

**Siblings** `mount --snapshot` was read-only already. Two places first stayed as they were:

- The directories above the named ones. See below.
- `.snap` is part of the live mount, and [the manual says so](../../docs/semantics.md). With `default_permissions` the kernel never sends `access` to the mount, and FUSE has no flag for one read-only inode.
  Showing modes without their write bits would be false for `cp -a` and `rsync`, and would not stop root.

**The directories above** are now bound read-only too, in every task. On such a mount the kernel refuses `unlink`, `rmdir` and `rename` before it looks the last name up.
So such a call on a name directly in one of them gets EROFS, whether or not that exists, and no longer fails a strict task. The same holds in a pinned directory.
`rm`, `mv`, `open`, `mkdir` and every deeper path look up first, and still fail it.

| Other option for a strict task | Why not |
|---|---|
| Show no write bits | Root ignores them. |
| Show an invalid group too, upon which the kernel refuses even root | Root and the group could then not pass a directory of mode 2770. The mount would have to check each walk, which is what pins are there to spare. |
| [A listener](../task-listener.md) answers `access` | Root's usual task would need one, and so a second process. |

**Tests** `TestMounts/pin-users` and `TestMounts/pin-strict`.

**Second reader** A model agrees that `.snap` is a limit, since the mount is never asked. Another agrees that N13 is no weaker: such an EROFS is a clear error, and the call reads nothing.
