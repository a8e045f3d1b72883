# A program that ends with too many files open for writing can hang for good

**State** Fixed.

**Kind** Hangs and crashes.

**Breaks** Y2, S19.

**Seen** On a real mount, with a session's limit lowered to 300. A program made files until it got ENFILE, stored to a mapping of another file, and ended. It stayed in `fuse_vma_close`, in state D, and SIGKILL did nothing.

**Cause** [A write-back waits for a lease](bug-mapped-store-lost-when-leases-run-out.md). But the kernel writes back the mappings of a program that ends before it closes any of its files, so that program waited for itself.
By reading, 128 waiting write-backs also take all of the mount's background requests, and then the kernel tells of no program's last close.

**Fix** A request for a lease says whether a write-back waits for it, and a session's limit is then twice as high. The program above now ends, and its store is saved. A hostile client can say so too, and gains nothing beyond its credential's share.
That left the wait when the credential's share of 524,288 was used up. Now [a mapping takes its place among the open files](../mapped-writers.md) before its first page, and a file that has a place always gets its lease.
Past the limit that page waits, before anything has been written, and a kill ends the wait. It was at first refused, with SIGBUS, so other machines' files could crash a program. ENFILE from `open` would be kinder, but would cost every open with `O_RDWR` a commit.

**Test** `TestAWriteBackDoesNotWaitForTheClosesOfItsOwnMount` in `internal/lab/hostile` (heavy) has the real client at the real limit, but no kernel. `TestWriteBacksHaveAsManyLeasesAgainAsTheirSession` is in `internal/meta/shard`. Both fail without the fix.
`TestAWriteBackGetsALeaseThoughItsSessionHasUsedUpTheShare`, beside the second, covers the share.

**Cost** A session can have 131,072 files open for writing on a shard. One more field in wire 6 and in the log of meta disk 8.

**Attack** A second reader found no fault. Leases beyond the ordinary limit outlast a shard's restart, still refuse creates then, and all end with their session (`TestLeasesOfWriteBacksBeyondTheLimitOutlastARestartAndEndWithTheirSession`).
An interrupted write-back leaves no later write the higher limit (`TestOnlyAWriteBackThatWaitsAsksForALeaseAsOne`). Both passed at once.
By reading, a write-back that joins another write's request is refused with it and then asks for itself, the flag is in the replicated command, and a poll has room for 131,072 files. The real mount was not tried again.
