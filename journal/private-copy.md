# How the mount reaches itself

**Problem** FUSE has no message for several things that the mount needs of the kernel: writing a mapping back, reading a file's size, moving a directory's dentry, and waiting for the end of a `write`.
So the mount makes system calls on its own files. It found them by the path of its mount point, in four ways, each with a bug of its own:

- The path led elsewhere once the mount was covered, moved or detached.
- The first step [waited for the top's lock](fixed/bug-mount-change-waits-for-the-top-that-it-has-locked.md), whose holder could be waiting for the mount.
- Each open for writing took a reference, [to keep the connection](limits/bug-mount-unmount-leaves-closed-file-unfinished.md): four system calls and a change of thread for root, and a shell for a user.
- Small container images have no `/bin/sh`.

**Decision** At its start the mount makes a copy of itself that is in no directory (`internal/mount/device/private.go`), and opens its directory of secret names there (`internal/mount/self.go`).
Root uses `open_tree(2)`. A user starts this program again in a new user and mount namespace, opens the top there, and ends the child.

An earlier entry rejected a pin for life, since an unmount would no longer end the mount. Now the mount watches `/proc/self/mountinfo`, and lets go once no mount of it is listed and nothing is open.
Go's poller does the waiting, so that takes no thread.

| Option | Why not |
|---|---|
| `open_by_handle_at` in place of secret names | It takes `CAP_DAC_READ_SEARCH`, and the mount refuses handles so that they cannot lead past permissions. |
| A descriptor for each open file | It adds two requests to each open, and most saves need none. |
| Holding other callers back until the directory is pinned | `chmod` takes the top's lock before it sends a request, so the pin could wait for a caller that waits for the pin. |

**Without a copy** A user who may make no user namespace has none. A mount that is left only in another mount namespace, or only as somebody's working directory, gives it up, since nothing tells when those end.
Both go by the mount point, as before.

**The guard** was a shell, and is now this program too. It has 1.7 MiB of private memory and a Pss of 3.2 MiB. Its Rss of 31 MiB is nearly all the program's file, which it shares with the mount.

**A mistake** At first a mount whose servers had never answered outlived its unmount: the lookup of the secret directory waited for them, and so kept the copy (`TestMountComesUpBeforeItsServers`). That wait now ends when the copy is given up.
Answering it with made-up attributes of the top was dropped, since the kernel could judge another caller's rights by them.
