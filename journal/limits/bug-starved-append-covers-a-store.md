# A cached append that gets no processor can be copied over a store

**State** A limit.

**Found by** a developer (a model), by reading. It has not been seen.

**Needs** An append by `RWF_APPEND` or `fcntl` through [a cached descriptor](bug-fault-fails-beside-a-cached-append.md) has taken its offset, and its thread does not run for 1 s before the kernel begins to ignore answers.
Meanwhile another mount appends, and a mapping stores to those bytes. The store is then lost without an error, and the mapping can show the append for an instant.

**Why it is a limit** Nothing tells that thread from a seek, a `touch` or a direct append that holds the inode's lock and [needs the size to rise](../appends-past-the-pages.md#no-rise-under-a-cached-append).

**Second reader** A model agrees, since nothing sleeps at that point.

**A case that has ended** A mount without a private copy could lose the way to itself while such a descriptor was open, and then raised the size under any stalled append.
It now keeps its directory of secret names open from such an open on, or else makes the handle direct (`TestAStalledAppendSparesAStoreOnAMountThatLosesItsPlaceAfterTheOpen`).
