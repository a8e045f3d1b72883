# POSIX ACLs

## The problem

The mount refused ACLs, so `cp -a` and `rsync` fell back to the mode. The group bits of a file with an ACL are its mask. So a
0600 file that was shared with one user arrived as 0660: open to its whole group, and closed to that user.

## Where they are kept

6374c5b kept them among the extended attributes. That no longer works: the library of every release stores attributes of any name, so an old
`SetXattr`, and an old `Make` below it, would have had another result in a replay, and junk could have passed for an ACL.
Now the inode has two fields, and `SetAttr` sets them. That needs no level, leaves such old attributes as harmless as they were,
and brings the shard's [check of the owner](limits/bug-former-owner-can-chmod.md) along. The price is a line each in the diff, the rollback, the weights and the scopes.

The shard applies a default ACL or the umask when it makes a file, since another mount may be changing that default.
Three entries of an ACL repeat the mode. They are stored blank, so no code that changes a mode has to know of ACLs.

## Who enforces them

The goal was no cost for a task that uses none. **That is missed for a caller who owns nothing on a live path and is not pinned.**
The kernel forgets an inode's ACL at each GETATTR, and no answer can say that there is none.

| Option | Extra requests | |
|---|---|---|
| The kernel (`FUSE_POSIX_ACL`) | One for each live step that the caller does not own | Chosen |
| The kernel, by a narrower mode | None | Safe, but an ACL lets nobody in. This is `--no-acls`. |
| The first, only once the cluster has an ACL | None until then | The flag is fixed when mounting. The first `setfacl` would work only after every machine had mounted again. |
| The mount, without `default_permissions` | Fewer than before | FUSE names only the caller's first group, and `..` and the walks rest on the kernel's GETATTR. |
| Give the kernel a mode without group bits, for which it asks no ACL, and void each GETATTR's true answer | None | The kernel would judge `chgrp` and capabilities by a false group. |

Only the first two were built. A warm task of 600 calls on paths of five names, counted with `--trace` on Linux 7.3:

| Requests | Before | Now | `--no-acls` |
|---|--:|--:|--:|
| The owner, with no trusted clock; with leases | 7,200; 6,601 | 7,200; 6,608 | 7,200; 6,608 |
| Another user | 7,200; 6,617 | 10,400; 9,818 | 7,200; 6,600 |
| Another user, pinned | 423; 420 | 424; 421 | 423; 420 |

The extra request is answered from the node, without the client's lock. `TestACLs` checks that it costs no call to a server.
Five such tasks by another user, alternately on six otherwise idle cores of a busy machine, took 3.74, 3.54 and 3.54 s before and 4.52, 4.66 and 4.76 s now.
With leases they took 1.80, 1.63 and 1.54 s, and now 2.52, 2.39 and 1.86 s.

## The mode and the ACL come apart

The test `testChangingACL` switches a file between 0610 and an ACL with the mask `rwx`, on one mount. On another, four members of its group try to read it.

- **Our first guess failed within a second.** After a removal we answered "no ACL" to a thread that had been sent the new mode. But the kernel drops the second of two answers
  that cross, and shares the ACL among threads. Now every check gets an ACL that repeats the new mode, for ten seconds, and only a caller that is seen in `getxattr` is told that there is none.
- In the other direction, one caller can cache "no ACL" while another's GETATTR waits for the change. The requests' numbers show that, and the mount then makes the kernel drop the ACL.
  With the kernel's cache, the same crossing would keep an old ACL. This rule comes from reading the kernel: 1,500 first ACLs beside four callers let nobody in, with it or without.
  Dropping at every change would be simpler, but that also discards the answer, so the first call from a working directory would go by the old mode.

What is left needs a thread to be held up between two adjacent steps in the kernel, or a `getxattr` beside two crossing answers.

## Checks

40 seeds of 150 random calls by five users, through two mounts, gave the answers, modes and ACLs of ext4, with leases and with no trusted clock.
