# A check of the rules on pages and callers

A model that had written none of these changes tried to break [the rules on pages](no-page-without-the-lease.md) and [on callers](one-way-to-see-callers.md), on real mounts, with three busy cores and half an hour.

## Finds

| Find | State | On bd3f0ca6 |
|---|---|---|
| [A container's own mount refused an asynchronous fsync](fixed/bug-container-mount-refuses-an-asynchronous-fsync.md) | Fixed | Right |
| [A refused program unmounted what a container had mounted](fixed/bug-refused-outsider-unmounts-a-containers-mounts.md), on Linux 6.1 | Fixed, but for bound files in the top directory | It refused nobody. |
| [An unlock hung after a fence](fixed/bug-unlock-hangs-after-a-fence.md) | Fixed | The same code |
| [A mapping gets SIGBUS beside cached appends](fixed/bug-mapper-gets-sigbus-beside-cached-appends.md), with no fault | Open | Right |

The first two came from asking who else has the thread id 0, and what the kernel does with a refusal. The others came from the load.

## The load

Sixteen programs ran on three mounts, with a checker of their own:

- Six append records, with and without `O_SYNC`, and store into the latest records through mappings. Each confirmed record must be there once and whole, with each confirmed store.
- Six own bytes in the same pages of one file, and change them by stores and writes, while they truncate and lengthen its tail. Each must read its last value, by any way.
- Four take turns under a lock, and compare two files with a model. They store, write, append, truncate, punch holes, and copy from and into mappings.

| Runs, of 25 to 60 s | Faults | Mounts |
|---|---|---|
| 2 | None | Plain, and with the old kernel's paths |
| 5 | Pauses of up to 5 s | Those, and with read leases and pinned tasks |
| 4 | 21 fences, and pauses | The same |
| 3 | 8 remounts from bd3f0ca6, of which 3 were refused as too busy | The same |

No run lost or changed a byte, in about 62,000 records, 2,750 stores to them and 500 turns under the lock. Three of those runs left out a part of the load, to narrow down the SIGBUS.
That is a small sample: it did not meet [a rarer loss](fixed/bug-stalled-append-covers-a-store.md), which a forced test found in the same hour. The checker was not tried on a planted bug, and found nothing in one run of bd3f0ca6 either.
After a fence it takes the files as they are, and it misses a lost first store to a record.

## What else held

- A container without privileges borrowed the host's mount for git, SQLite with a mapping, snapshots and `realmfs pin`.
- A mount served its own container, and one nested in that, also in a user namespace. Such a mount of bd3f0ca6 was remounted with a file open.
- Locks end if a worker of the kernel closes the last descriptor, as after io_uring. An outsider's `stat` left pinned tasks their snapshot.
- Of 52 reproducers of earlier bugs, 48 were right. Two show limits, as before: [appends](limits/bug-mount-append-goes-to-wrong-place.md) and [cut writes](bug-mount-write-cut-in-half.md). Nine of eleven cases from the field were right. The other two of each have a mount in a container serve the host, and can no longer set that up.

## Not tried

An ordinary user's `up`, since this machine's `/dev/fuse` is closed to users. Y2's times, since the machine was busy. Pauses of over 30 s, untraced mounts, snapshots under this load, a remount back to bd3f0ca6, and this load on a real old kernel.

## Void runs

- The first emulated Linux 6.1 ran out of its 300 s, before any result. A smaller script then showed the bug, with a control, and its fix.
- On Linux 7.3 the same guess showed nothing, and was nearly dropped.
- A first test of the SIGBUS, with one appender and one reader on each mount, passed. It takes programs that open and map the file anew.
- A first test of the unlock ran into its limit with and without the fix, probably since no other client had recalled the lease.
