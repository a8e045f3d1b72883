# A program that ends with too many files open for writing can hang for good

**State** Partly fixed.

**Kind** Hangs and crashes.

**Breaks** Y2, S19.

**Seen** On a real mount, with a session's limit lowered to 300. A program made files until it got ENFILE, stored to a mapping of another file, and ended. It stayed in `fuse_vma_close`, in state D, and SIGKILL did nothing.

**Cause** [A write-back waits for a lease](bug-mapped-store-lost-when-leases-run-out.md). But the kernel writes back the mappings of a program that ends before it closes any of its files, so that program waited for itself.
By reading, 128 waiting write-backs also take all of the mount's background requests, and then the kernel tells of no program's last close.

**Fix** A request for a lease says whether a write-back waits for it, and a session's limit is then twice as high. The program above now ends, and its store is saved. A hostile client can say so too, and gains nothing beyond its credential's share.
The wait remains when that share of 524,288 is used up, or when write-backs have taken the further 65,536. It ends if any other program of the credential, or in the second case of the mount, closes a file that it wrote.
The share cannot be passed in the same way, since it bounds a shard's memory. Refusing the write-back would lose the store, and giving up a lease without a mark would let a snapshot call a half-written file finished. Neither was built.

**Test** `TestAWriteBackDoesNotWaitForTheClosesOfItsOwnMount` in `internal/lab/hostile` (heavy) has the real client at the real limit, but no kernel. `TestWriteBacksHaveAsManyLeasesAgainAsTheirSession` is in `internal/meta/shard`. Both fail without the fix.
`TestAWriteBackGetsALeaseThoughItsSessionHasUsedUpTheShare`, beside the second, is expected to fail.

**Cost** A session can have 131,072 files open for writing on a shard. One more field in wire 6 and in the log of meta disk 8.

**Known issue** While a credential has 524,288 files open for writing on one shard, a program that ends with unsaved stores to a mapping hangs until some other program closes one, or another of its clients is fenced. So it does while its mount has 131,072.

**Attack** A second reader found no fault. Leases beyond the ordinary limit outlast a shard's restart, still refuse creates then, and all end with their session (`TestLeasesOfWriteBacksBeyondTheLimitOutlastARestartAndEndWithTheirSession`).
An interrupted write-back leaves no later write the higher limit (`TestOnlyAWriteBackThatWaitsAsksForALeaseAsOne`). Both passed at once.
By reading, a write-back that joins another write's request is refused with it and then asks for itself, the flag is in the replicated command, and a poll has room for 131,072 files. The real mount was not tried again.
