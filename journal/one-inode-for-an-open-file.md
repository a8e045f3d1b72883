# One kernel inode for an open file

## The problem

A write that waits for a silent mount can keep a page locked, and a truncation keeps the kernel from taking new permissions. To keep Y2, a reader then got a second inode after 2 s.
Its mapping [missed the mount's own stores](fixed/bug-second-inode-of-a-reader.md) for as long as it was open. A wait had become a wrong answer.

## The decision

Every open goes through the file's usual inode, and waits there (`internal/mount/usual_node.go`). It holds no directory's lock meanwhile, so saves and snapshots go on.
Stand-ins stay for the lookups of `unlink`, `rename` and `stat`, which P5 needs. An open of one is sent back, and gives ESTALE if it has no try left.
A task that has failed still gets inodes of its own, so that others do not share its EIO.

## Direct handles for `O_SYNC`: not taken

They would remove most cached writes, which are behind several bugs. But no `fsync` follows a direct write, and if a later piece fails, the kernel returns the count of the earlier ones. Under `O_SYNC` that count confirms them.

| Option | Verdict |
|---|---|
| Confirm each piece | Tried. Snapshots hold parts of writes, and `TestPageCache` fails. |
| Confirm only the last piece, which the traced call's length shows | A fence in the middle confirms bytes that are lost. That was [tried for `RWF_SYNC`](bug-mount-write-cut-in-half.md), and taken out. |
| **Keep them cached, and wait where the pages could mislead** | Chosen, for [appends](fixed/bug-stalled-append-shows-at-a-former-end.md) and for [padding](fixed/bug-slow-drop-uncovers-false-zeros.md). Kernels before 6.6 need that code anyway. |

Handles with `O_APPEND` [have since become direct](appends-past-the-pages.md).
