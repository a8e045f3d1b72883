# A user's diffs fill the memory of a shared mount

**State** Fixed.

**Kind** Security.

**Seen** By [reading](../control-commands.md). A user could have the mount hold 64 diffs of any size. If the mount is killed for that, all its users lose their unconfirmed writes.

**Cause** The desk counted folders, and not bytes. It dropped expired ones only at the next diff, rollback or clone.

**Fix** A comparison reports its memory as it grows: the replies that it keeps, and a path for each name (`internal/snapshot/compare/memory.go`). Bounding only finished results would not do,
since a single diff of a deep tree with long names can take gigabytes while it runs. The diffs of all users may take an eighth of the machine's memory, and a user as much of that as she leaves free.
A diff beyond that ends with ENOMEM and no result, and the command says what to do. The comparison with which a rollback begins counts too, and is refused before anything has changed.
Root and the mount's own user are not counted, so any diff can still be had. A timer drops a folder a minute after its last use.

**Test** `TestAUsersDiffsTakeNoMoreMemoryThanTheyLeave` and `TestADiffIsKeptOnlyWhileItIsBeingFetched` in `internal/mount/control`, and `TestADiffStopsWhenItsMemoryIsRefusedUnlessItIsRoots` and
`TestARollbackChangesNothingIfTheMemoryForItsDiffIsRefused` in `internal/mount`.

**Cost** A changed name counts as 1 to 2 KiB, hidden ones too. So on a machine with 64 GiB an ordinary user's diff or rollback may have about two million, and a larger one takes root, a mount of her own, or one for each subdirectory.
The bytes are an estimate that was not compared with the heap, and Go's collector can double them. A limit on the mount's cgroup is not looked at. Each hostile user can halve what is left for the others' diffs.

**Attack** A second reader looked for a missing folder or timer, and found none. Only its own work drops a folder that has no timer, a comparison waits for all its goroutines, and a result and its timer are set together.
A late timer leaves a newer folder of the same token alone. An ordinary user made six diffs at once, a rollback and a clone on a real mount. The bound was not reached there, and the estimate has still not been compared with the heap.
