# Handing permissions over to the kernel

**Problem** The kernel checks permissions by the mode and the owner that it holds. It asks first, but discards an answer that has crossed another answer, an invalidation or the end of a write.
Beside [a busy writer](fixed/bug-mount-chmod-ignored-while-file-is-written.md) that was every answer, and in [a busy directory](fixed/bug-mount-old-mode-of-a-busy-working-directory.md) 1.5% of the first ones. No notification carries a mode.

| Option | Why not |
|---|---|
| Check in the mount, without `default_permissions` | FUSE names neither a caller's groups nor its capabilities, and ACLs need the kernel's check. |
| Check again in `open` | It mends neither a false EACCES, nor `access`, `truncate` or a directory. |
| A setattr of the mount's own, whose answer is never discarded | It needs the inode's lock, which a stalled write or the waiting caller may hold. The only one that needs no rights is `chown(-1, -1)`, which clears setuid if the mount mistakes its caller. |
| The answer to a `mknod` of the mount's own, which is taken too | It also sets the size, whatever a write has done meanwhile. |
| A new node for each change, as was done for owners | An open file must keep its node, and sockets and FIFOs [were cut off](fixed/bug-mount-chgrp-elsewhere-cuts-sockets-and-fifos.md). |
| Invalidating before each answer | That discards the new answer too. |

These were weighed by reading the kernel's source, and not built.

**Chosen** An answer whose permissions the kernel may not hold waits, while the mount makes calls of its own and reads back what the kernel has (`internal/mount/permissions.go`).

- A file gets a lookup by a secret name. Its answer repeats the size and the mtime that the kernel has at that moment, so it is either discarded or changes nothing that pages depend on. After a miss the mount also asks for the inode's lock, which stops a busy writer. It does not wait for that, since a stalled writer crosses nothing.
- A directory cannot have a secret name, because the kernel would move it there. A guide walks to it as after a move, and calls `stat`.
- The mount's own `chmod` and `chown` need no hand-over, so copying a tree costs nothing more.

**What is left** The kernel asks nothing before `fchmod`, so [the poll](limits/bug-former-owner-can-chmod.md) hands a new owner over. A mount that cannot reach itself has only its answers. A directory's mode can also be old for one call, if the answer to this mount's own
setattr reaches its thread only after another mount's `chmod` and its whole hand-over.
