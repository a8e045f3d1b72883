# A cached append that gets no processor can be copied over a store

**State** Fixed.

**Found by** a developer (a model), by reading. Another later forced it on a real mount.

**Needs** An append by `RWF_APPEND` or `fcntl` through [a cached descriptor](../limits/bug-fault-fails-beside-a-cached-append.md) has taken its offset, and its thread does not run for 1 s before the kernel begins to ignore answers.
Meanwhile another mount appends, and a mapping stores to those bytes. The store is then lost without an error, and the mapping can show the append for an instant.

**Why it was a limit** Nothing tells that thread from a seek, a `touch` or a direct append that holds the inode's lock and [needs the size to rise](../appends-past-the-pages.md#no-rise-under-a-cached-append).

**Second reader** A model agrees, since nothing sleeps at that point.

**A case that has ended** A mount without a private copy could lose the way to itself while such a descriptor was open, and then raised the size under any stalled append.
It now keeps its directory of secret names open from such an open on, or else makes the handle direct (`TestAStalledAppendSparesAStoreOnAMountThatLosesItsPlaceAfterTheOpen`).

## How it ended

**A wrong belief** Something does sleep at that point. If the file is setuid, the kernel takes the append's offset and then sends a setattr to clear the bit. The mount took that request for proof that no append had the lock.
With two stores paused its commit waits, and the store was lost at the first try, with no overload. A mount that cannot trace its callers also took the append for a plain write, and saved it over the other mount's bytes.

| Option | Verdict |
|---|---|
| Make every writing handle direct | Not built. It needs Linux 6.6, and each `mmap` would drop pages [from under a read](../bug-mount-read-into-mapping-lost.md). |
| A file with a writable mapping belongs to one mount | Not built. Mounts could no longer take turns at a mapped file, even under a lock. |
| Rise only once every runnable thread has had a processor | Not built. It misses the setattr, and the marker's own thread can starve too. |
| **Let the piece tell** | Chosen. It needs no guess about who has the lock. |

**Fix** A cached piece that lies below the size which the kernel has been given, and does not go there, has been copied over whatever those pages had. Their write-backs now fail with EIO, as after a write that is refused
(`reportCoveredStores`). So `msync`, `fsync` and `close` tell of the loss, and no store is confirmed that has not been saved. A setattr no longer ends a growth, so an untraced append is refused at its old offset, and repeated.

**Cost** The stores are still gone, and the append's own `fsync` may be the first to say so. If a write-back slips between the copy and the piece, it saves the append's bytes in the wrong place, and that too gives EIO.
An untraced write at a former end that is refused with EINTR now also fails the stores that it has covered, though its repeat may cover them anyway.

**Test** `TestAnAppendThatIsCopiedOverAStoreFailsTheMsync`, traced and untraced. Both fail without the fix. No test forces that write-back.
