# Appends go past the kernel's pages

## The problem

The kernel copies a cached append into its pages, at its own size, before it tells the mount. If another mount has appended, those bytes are that mount's.
Raising the size under such an append [showed its bytes](fixed/bug-stalled-append-shows-at-a-former-end.md) and [lost stores](fixed/bug-stalled-append-covers-a-store.md).
Not raising it [gave SIGBUS](fixed/bug-mapper-gets-sigbus-beside-cached-appends.md), since the fault has the page that the append needs. Once an append has an old offset and a fault has its page, one of them must lose.

## Keeping the cycle from forming

| Option | Verdict |
|---|---|
| Keep the lease while a file has a cached writer and can be mapped | Not built. Two mounts that keep a log open would wait for each other until one closes it. |
| Keep the inode's lock while the mount lacks the lease | Not built. Nothing shows that a write waits for that lock, so idle mounts would pass the lease round for ever. |
| Give the kernel a far greater size while the mount lacks the lease | Not built. Appends would land in pages that nobody maps, but each seek would need the lease, and offsets would be far out. |
| A second inode for synchronous writers | Not built. It has a lock of its own, so the pieces of two appends could mix. |
| **A handle with `O_APPEND` is direct** | Chosen. Before Linux 6.6, a shared mapping through that descriptor gives ENODEV. |

## A synchronous append, whole and confirmed

No `fsync` follows a direct write, and a count that the kernel returns after a failure confirms the earlier pieces. That [had ruled direct handles out](one-inode-for-an-open-file.md).
Both promises hold if all of the call is confirmed with its first piece, so the mount reads the rest from the caller's memory (`internal/mount/whole_append.go`). The later pieces only get their answers.

- If the mount may not trace the caller, it refuses the second piece. The call returns a short count, and just that is whole and confirmed. That takes over 508 KiB, or a `writev` of about 250 buffers.
  Such a thread's next append can rarely be taken for that piece, and gets EINTR.
- A call of over 32 MiB is confirmed piece by piece, so a snapshot can cut it. It used to be cut only if somebody had waited for 15 s.
- Each such append of 256 bytes or more costs a look in procfs, and a long one a copy. That was not timed.

## No rise under a cached append

`RWF_APPEND` and `fcntl` still make appends of cached writes, so a rise still takes the inode's lock. But the holder may need the rise: a seek, a `touch`, or a write that waits for the page of a fill.
A direct append is such a write too, since the kernel drops its pages first.

| How to tell those from a cached append | Verdict |
|---|---|
| Rise after 1 s unless procfs shows an append | The former way. It missed untraced appends, and on Linux 6.18 those that wait for a locked page. |
| Rise only if procfs shows something else | Not built. Every untraced seek or direct append would end in an error, and procfs does not show that a handle is direct. |
| Raise the size by an answer, which the kernel ignores while a cached write lengthens the file | Not built. The kernel then clears the last page as after a cut, which has a cycle of its own. |
| **Send an answer that changes only the atime, and see whether it is taken** | Chosen (`internal/mount/cached_appends.go`). It needs no procfs. If it is not taken, only a write that procfs shows to be plain is passed. |

No holder of the lock is answered between that look and the rise, or the next write could slip in. The look is made only once the lock has been with one call for 1 s.
The kernel takes an append's offset a moment before it begins to ignore answers, so a thread that gets no processor for that whole second, just there, is still missed.
Its piece [then fails the stores that it has covered](fixed/bug-starved-append-covers-a-store.md).

A mount that cannot reach itself can neither take the lock nor send that answer. A second reader (a model) lost a store there in 3 of 3 runs, so such a mount now makes every writer direct.
One with a private copy stays within reach while any file is open.

## The cut

A cut waits for the last page, and a fill that finds the file longer again waits for the cut. So a cut of a file whose pages can be written keeps the write lease, and holds this mount's changes back.
A `stat` or a seek that follows another mount's truncation of such a file now waits for that lease, unless its holder is silent.
The lease is taken before the cut counts as begun. Otherwise a fill would wait for the cut, that for a reclaim, and the reclaim for the fill.

Two programs on two mounts that shortened and lengthened a file, beside five that mapped it, showed two more cycles. With both ended, two runs of 20 s had no failed fill. A step still took up to 1.5 s.

- This mount's own truncation waits for the page as a cut does, and the kernel takes no answer meanwhile. It now keeps the lease until it returns. Only that load has shown it.
- A rise goes on to wait for the last page. If a write had given the kernel the same size, nothing showed that the rise had been taken, and a fill after a truncation waited for that. The mount now sees that its own thread waits for a page.

Those two fixes made a third cycle, which an independent tester (a model) met with two appenders, and a mount that truncates and maps. The truncation waited for a page, its fill for a cut,
the cut for a reclaim, and that for the truncation. After 10 s the lease went in spite of pages. `msync` then gave EIO, and in one of 42 rounds zeros covered an append, presumably as the truncation cleared a page that had been filled anew.
A cut now keeps the lease without waiting for a reclaim (`TestACutKeepsTheLeaseWithoutWaitingForAReclaim`). 3 of those 42 rounds had stalled, and none of 160 did afterwards.

Beside one such program, four mappers did 1,300 steps each in place of 2,750, in one run of each version. With appends in the load, [an older limit](limits/bug-append-and-copy-wait-for-each-other.md) still gives SIGBUS.

## Wrong guesses

The first version noted the former end only after its wait for the lock. A lookup had told the new size by then, which the kernel had ignored, and an untraced append was taken for a plain write over the other mount's bytes.
