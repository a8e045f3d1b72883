# Polling the nodes that have no handle

## The problem

Before `chmod`, `chown` or `utime` the kernel asks nothing, so a call by descriptor [meets the owner that it last heard of](fixed/bug-check-path-descriptor-keeps-the-old-owner.md). A poll renews that for open files.
The mount hears of neither the open nor the close of a descriptor with `O_PATH`, or of a FIFO.

## The options (reasoned, but for the last)

| Option | Verdict |
|---|---|
| Poll what such an open has found, until the kernel forgets it | It forgets only under memory pressure. `mv` and `cp` open their target directory so, and every idle mount would poll for ever. |
| Also ask the kernel to prune those nodes | Only new kernels can, a directory with a cached child stays, and a file would lose its pages. |
| Stop after a while | That is the same bug, later. |
| **Let procfs say which are held** | Chosen (`internal/mount/kept_nodes.go`). |

A lookup already knows its caller's system call. If that may be such an open, the mount looks at that process's descriptors within a quarter of a second, and once more.
A process that holds any is looked at again about each second. After each change a **census** of all processes follows, for descriptors that were inherited or passed on. Both searches rest for 100 times their length, and for 1 to 30 s.
A descriptor that is closed at once, as by `mv`, costs no call to a server. A mount whose programs open none does nothing. A remount carries no state, and begins with a census.

A descriptor with `O_PATH` shows by the mode of its link, without a look at its file. A FIFO's does not, so all files are looked at only on a mount that has met one.

The first version dropped a node only when two censuses had missed it. On a machine with thousands of processes, a descriptor that `realmfs pin` had held for a moment could then have been polled for a minute.
It also polled every node with a held file's number, and could have sent guides after the old names of a moved directory. Now only the nodes count that such an open has found.

## What is left

These still [refuse a new owner](limits/bug-former-owner-can-chmod.md) until anything asks for the node's attributes, as `stat` does, and any path that leads through it:

- a holder that the mount may not trace, or that has made its descriptor from another by way of `/proc/self/fd`;
- a path that ends at the top of a mount or of a bind, or at `/proc/self/cwd`. Such a holder never goes away, so every mount would poll for ever.

A descriptor that has been passed on, and whose opener has let go, waits for the next census.
