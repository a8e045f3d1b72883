# What the kernel may hold of a file that changes

## The problem

The kernel keeps a size and pages for mappings, `sendfile` and cached handles, and pads the last page with zeros. It gives those out as the file's bytes
if its size is too great, if the size rises over the page, or if a thread that has taken a smaller size clears the page late. That made
[three](bug-check-read-beside-overwrite-gives-zeros.md) [related](fixed/bug-mount-write-uncovers-false-zeros.md) [bugs](limits/bug-check-read-beside-truncate-gives-zeros.md).

Their fixes had grown to 974 lines in six files. Any caller's `stat` could change the kernel's size, so the mount kept a model of which threads had acted on
their answers. A thread that made no further request was taken to have run after 250 ms.

## Option 1: a kernel inode for each version of a file. Not built

When another mount shortens or rewrites a file, later opens get a new inode, and the old one's size never falls. In a small trial file system, that gave no zeros
in 61,788 readings. It was the plan, and it breaks promises for a file that is open:

| What an open file needs | Why a second inode cannot give it |
|---|---|
| `lseek(SEEK_END)`, and before Linux 6.6 every `read`, at most 1 s behind (S10) | The kernel answers both from the old inode's size, so that must fall. |
| A mapping or `sendfile` shows a truncation after a lock or an open (S9) | The same. The last page would be an error for good. |
| Mappings on one mount are coherent (S16) | A reader's mapping would be on the old inode, and a later writer's on the new. FUSE does not say whether a handle is mapped. |
| `/proc/PID/fd`, inotify, a bind mount of the file | A lookup that gives another node takes the name from the old one. |

A file that is not open has no reader, and so gains nothing. The option stays right for caching files that nobody has open.

## Option 2: one inode, whose size only the mount changes. Chosen

The five rules are at the top of `internal/mount/pagecache/file.go`. What is new is that the mount waits only for events that it can see:

| The 250 ms stood for | Now |
|---|---|
| A caller has cleared the pages for a smaller size | No caller is given one. The answer is discarded, and the mount makes the lookup itself, whose end it sees. `chmod` and `link`, whose answers cannot be discarded, get the size that the kernel has. |
| A writer has raised the size | The mount takes the inode's lock, by a marker that it keeps waiting. If it cannot have the lock in 2 s, the page gives ESTALE. |
| A reader has looked at the size | Nothing. That race was never closed by the wait, since it also comes with no request at all. |

A drop goes around the pages whose reads wait for a smaller size. That one rule replaces three special cases against deadlock.

Two waits still end by the clock and then go on, because the waiter may itself hold what it waits for. A cached write or a truncation waits 1 s for
outdated padding to go. A rise after a `setattr` waits 100 ms for the inode's lock. Neither lets a page be padded.

| Weighed | Why not |
|---|---|
| Lowering the size by the mount's own `setattr`, which nothing can cross | It needs the inode's lock, which a stalled write or the asking `lseek` holds, and a read-only mount refuses it. |
| Putting new bytes into the last page by the mount's own cached write | It protects a reader only while her page is still the cached one. The kernel drops that by itself at each direct write, each `mmap` of a direct handle and each smaller size. It also needs the lock, and fails on a read-only mount and for a running program. |
| Proving that nobody holds the last page, by `fadvise`, which evicts only such pages | A mapping or a socket holds a page for as long as it likes, and the kernel's own drops go unseen as above. |
| An error for every padded page that is read while the size falls | `cat` would fail beside an ordinary save before Linux 6.6, and a mapping would get SIGBUS inside the file. |

## Results

Crowds of 2 to 24 readers on Linux 7.3, on four or six cores of an overloaded machine, 31 s for each of the first five rows and 6 s for the others. Each version ran once or twice, so the counts say nothing of speed.
"Cached" is `read` through a handle with `O_RDWR|O_SYNC`.

| Beside | Before: readings with zeros | After |
|---|--:|--:|
| Another mount's saves of 100 and 30,100 bytes, `sendfile` | 0 of 16,347 | 0 of 43,476 |
| The same, cached | 0 of 6,497 | 0 of 19,364 |
| Another mount's appends, `sendfile` | 0 of 18,092 | 0 of 20,188 |
| The same, cached | 0 of 965 | 0 of 3,974 |
| This mount's appends, `sendfile` | 0 of 47,454 | 0 of 54,326 |
| The same, cached | 1 of 6,579 | 0 of 9,165 |
| Another mount's saves of 1.2 MB, both ways | 0 of 1,396 | 0 of 4,405 |
| This mount's saves of 1.2 MB, through cached handles (16 s) | 12 of 24,422 | 0 of 23,106 |
| This mount's truncations, `sendfile` | 0 of 3,024 | 0 of 3,100 |

None had an error. In the row of this mount's saves, the writer's handle [has become cached too](bug-mount-read-into-mapping-lost.md), which may be all of that gain.
Otherwise the old guess seldom failed, and these runs show only that nothing was lost with it. The tests against a toy kernel hold threads up for an hour, which it could not survive.
One wrong answer went too: after a cached write and another mount's truncation, `lseek(SEEK_END)` gave the old end ("a seek after a cached write" in `TestAnOpenFileFollowsAnotherMountsTruncation`).

**The price.** If this mount appends without pause to a small file that another keeps truncating, or that is opened here with `O_TRUNC` again and again, while a third program reads its last page, the append and the read wait for each other.
That takes 2 s each time, and the read then fails: 4 readings and 11 appends in 6 s, with one ESTALE, against 205 and 197 before. Such readings [used to have zeros](fixed/bug-mount-write-uncovers-false-zeros.md) now and then.
A mount that [cannot reach itself](private-copy.md) gives ESTALE for the last page of a file that has shrunk, until a `stat` or an open. From then on it [gives the page on trust](reading-the-new-mount.md).

**A wrong guess** was that this would take far less code. The package is about as long as what it replaces.

Debian's Linux 6.12 now copies for `splice` of a direct handle (`fuse_splice_read`, read and not run). On such a kernel `sendfile` uses no pages, and the race that is left does not touch it.
