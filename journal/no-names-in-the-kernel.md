# The kernel caches no live name

## The problem

The [first design](kernel-caches.md) let the kernel keep names for a second, and checked afterwards which of them a caller
might have used. To do that it read the caller's system call and kernel stack from procfs. Outside checks showed that this
cannot be made right:

- `chdir` sends no request, so `cd out && rm *.exr` emptied the directory that had been `out` a moment before.
- io_uring and 32-bit calls look different in procfs, and their renames acted in the old directory or not at all.
- A mount in its own pid namespace sees no caller. About 6% of its calls after a directory was replaced were wrong.

We had mended such cases one at a time, and each fix was one more guess about the caller.

## Choice

Live names get an entry timeout of 0, so the kernel asks for every step of every path. That deleted the trails in the protocol,
the retries and their excuses, three shortcuts for lookups and package `procfs`. The price is a request for each step, which
[read leases](read-leases.md) keep from reaching a server. Without them, the fault test's walks of a whole tree took 5.3 to 6.8 s
on a busy machine, against its limit of 5 s.

Taking names back from the kernel instead was tried in a prototype and does not work. An expiry that was sent just after a lookup's
answer was lost 1,645 times in 2,000, and it waits for the directory's lock.

## What asking every time does not cure

Each of these is a thing that the kernel decides by itself. `internal/lab/e2e/mounts` has a test for each.

| The kernel | So the mount |
|---|---|
| takes a rename between two names of one inode for done. Another client can move the file between the two lookups. | gives a file a new inode if it turns up under a new name and an old name no longer leads to it. A directory has an inode for each name. |
| keeps pages by inode, so two inodes of one mapped file lose each other's stores. | gives such a file a stand-in for that one lookup, and sends an open of the stand-in back to find the usual inode. |
| drops the second of two answers that cross, so `stat` could show the size from before a close. | invalidates the attributes first whenever a lookup finds new ones. |
| locks a file during a write, and its directory while somebody waits to remove that file. A write that waited for a paused client's lease held up the shot's snapshots for 30 s. | takes the lease at `open`, where nothing is locked. If a write on an older descriptor is stuck, lookups of that file get a stand-in, which is not locked. |
| marks the target of a rename as dead. With two inodes of one parent, renaming a directory onto itself killed somebody's working directory. | sends that rename back once, and gives it an inode that nobody else uses. |
| names only the caller's first group. | lets the command prove its other groups, by opening a made-up file that only the group may write. |

## What is left

- The kernel never asks where a working directory is now. After another client has moved it, `..` and the kernel's check for loops use the
  old place. We found no way to tell it that does not take the directory's lock. When we let the random comparison with a local disk move
  directories between depths, 1 of 300 sequences got EINVAL where ENOTDIR was due, and three got another of two errors that both applied.
  That comparison therefore keeps directories at their depth, as it always has. [`..` has since been mended](fixed/bug-mount-dotdot-acts-in-old-parent.md).
- The kernel reports a fatal signal like any other, and the close with which a killed process ends gets none. So a request that has waited
  for half a second still looks in procfs whether its caller is dying. No living caller's answer depends on that. Giving EINTR after
  every signal needs no procfs, but Go programs get signals all the time, and a repeated `mkdir` would then say EEXIST.

## Wrong guesses

- We thought that dropping pages before an answer was harmless. It also makes the kernel discard that answer, so `sendfile` copied 10 bytes
  of 5,000, and the first read of a file that had grown gave end-of-file.
- We first made the shard choose between EINVAL and ENOTDIR for a rename. The kernel had answered those itself, and the code went again.
