# Copying small files

`tar` and `rsync` were several times slower than on CephFS. Each change of an attribute was a commit, and each tiny file waited for the stores.
The targets were 2 Raft entries a file for `tar` and `cp -a`, 3 for `rsync -a`, and twice CephFS's speed for `rsync --fsync` and `rm -rf`.
The first two are met. **The other three are missed**, for the reasons below.

## What the tools do

| | Calls for one file | Entries before | Entries now |
|---|---|--:|--:|
| `tar -x` | create, write, futimens, fchown, fchmod, close | 5.14 | 2.10 |
| `cp -a` | the same, with an ACL in place of the mode | 5.16 | 2.09 |
| `rsync -a` | create, fchmod, write, close, chown, utimes, chmod, rename | 7.25 | 7.22 |
| `rm -r` | unlink | 1.02 | 1.02 |

`TestEntriesForEachFile` counts and pins these, with root copying another user's files. Where the owner stays, `rsync` makes one call less.
An empty file has no write for its attributes to join, so it gains nothing.

## Which attribute changes can wait

FUSE does not say whether a `chmod` came by path or through a descriptor. A `chmod` that has returned must be in the next snapshot, and a
snapshot waits for no client. So a mode is committed before the call returns. Having readers make the writer flush would not help the snapshot.

One commit after the create is enough, though, if the calls before the `fchmod` can wait for it:

- **Times and owners join a write** if the calling thread made the file's latest write, and that write is not yet committed. That thread has
  a descriptor to close, and its close confirms both or reports their loss. Any other thread's change is committed at once, as before.
- **A new owner or group waits only if it takes nothing from anybody.** The file must be root's, with no rights for its group or others, and no
  setuid or setgid bit. `tar` and `cp` create files in just that way. If the change is lost, the file stays private.
- **The commit of the mode gives up the lease**, once for each handle, as a first `fsync` does. The close then has nothing to do.

A change in the log could undo a later `chown` on another mount. We considered ordering the two by their clocks, and asking the writer to flush for a
bounded time. Each gives a wrong owner in some case. So the shard refuses a change of the owner or the times while another session has the lease, and that
client takes the lease and tries again. This costs what a second writer's write costs: milliseconds, or 30 s if the writer cannot be reached.
`chmod` takes no lease. If another mount opens up the mode of such a private file while it is being written, the old group can therefore use it until the writer's commit.

Extended attributes do not wait, because only the shard can tell whether they exist or fit.

`rsync` sets attributes by path after its close, so no later close would confirm them. Three entries would need calls that return and can
still be lost in silence. The same holds for an `unlink` that returns before its commit.

## Inline objects

We had [tried this and removed it](write-trade-offs.md#3-the-size-of-objects-and-tiny-files). It is back because a lone copier waits for every step in turn.
The bytes are in the object record and not in the inode. Snapshots, truncation, trimming, clones and diffs then treat them like any other object, and a `chmod` does not rewrite them.

`scripts/inline-cost` copied Go's source tree, 11,478 files, into a cluster with one meta node. These are single runs on a busy machine.
For 16 KiB we raised `realm.MaxInline`.

| Limit | Files inline | Their bytes, MB | The meta's tables, MB | It wrote, MB | Its CPU, s | The stores' CPU, s |
|---|--:|--:|--:|--:|--:|--:|
| 0 | 0 | 0 | 4.6 | 164 | 39.7 | 29.6 |
| 1 KiB | 39% | 2.2 | 5.3 | 169 | 38.8 | 19.5 |
| 4 KiB | 67% | 9.4 | 13.1 | 205 | 40.5 | 13.8 |
| 16 KiB | 89% | 30.4 | 41.3 | 325 | 40.7 | 6.9 |

The tables are as they stood just after the copy. At 4 KiB they grow by about the inline bytes, which is 750 bytes for each file of this tree. We chose 4 KiB: at 16 KiB the
tables are nine times as large, and the 256 files of one step would no longer fit a commit.

A listing under a read lease brings the inline bytes of its files, up to 1 MiB a page. A reader of many tiny files then asks no store. But those bytes all come from the shard's leader, and no
proxy or disk cache holds them. We have not measured that in a launch of thousands of mounts.

## Times

These are files a second, as medians of three runs of `scripts/copy-tools` in turn. All servers of both systems ran on one virtual machine of 8 cores, so copies between them crossed no network.
The client ran on that machine, or on another that was 2.0 ms away. CephFS has one MDS and ceph-fuse, and only its `fsync` is durable.

| | CephFS | `34e1abb` | Now, `--inline 0` | `1K` | `4K` |
|---|--:|--:|--:|--:|--:|
| On loopback: `tar -x` | 459 | 154 | 226 | 294 | 297 |
| `cp -a` | 491 | 201 | 249 | 305 | 316 |
| `rsync -a` | 270 | 90 | 111 | 108 | 120 |
| `rsync -a --fsync` | 105 | 94 | 114 | 118 | 133 |
| `rm -rf` | 1,184 | 743 | 868 | 830 | 948 |
| At 2 ms: `tar -x` | 225 | 46 | 68 | 81 | 88 |
| `cp -a` | 235 | 57 | 62 | 80 | 88 |
| `rsync -a` | 104 | 20 | 18 | 21 | 22 |
| `rsync -a --fsync` | 58 | 20 | 20 | 20 | 21 |
| `rm -rf` | 278 | 166 | 167 | 163 | 170 |

We had expected commits to set `rsync`'s pace. But beside its six commits a file takes nine lookups and a stat at the shard. Each of a mount's own changes surrenders its
read lease on the directory, and no lease covers a file that is still marked as unfinished. `rm` takes a lookup for each unlink in the same way. A cache that follows the
mount's own changes would save most of those calls. It was [built later](keeping-leases.md), and it still leaves a round trip and a sync for each name.

The raw figures are in `results/copy-tools-*.json` and `results/inline-cost.json`.
