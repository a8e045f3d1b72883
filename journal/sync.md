# A parallel copier, and a second site

## The problem

One `rsync` stream imports 25 small files a second when the servers are 2 ms away, because each file is several commits in a row. A studio has hundreds of millions.
`fpsync` runs several streams, but does not keep hard links between them, and nothing existing can use a snapshot's diff. So we wrote `realmfs sync`.

## One copier for both jobs

The plan was a sender that speaks to both clusters' servers. We made the copier use only system calls on two mounts instead. The same code then imports, exports and
sends, with the caller's own rights, and a server gains no new way to be changed. All that realmfs adds is a list of what to look at.

**The diff for people is not exact enough.** It leaves out whatever looks the same. If `A` is renamed to `B`, a new `A` is made, and `f` is moved back, it does not mention `f`.
Applied to a copy, that leaves `f` in `B`. So there is an exact diff too (`internal/snapshot/compare/exact.go`). A test makes random renames, exchanges, links and moves in and out
of a tree, and compares the second site after each snapshot.

**Where to remember what was sent.**

| Option | Verdict |
|---|---|
| By the snapshot's name alone | Both sites may have a `monday` with other contents, and the diff would then be applied to the wrong tree. |
| An extended attribute on the destination | The copy would differ from its source. |
| A number in the destination's snapshot | Chosen. It is committed with the snapshot, so it cannot be early or late. |

**After an interruption** the plan was to roll the destination back. That loses the progress, and its undo snapshot would show the very half that the second site must never show.
A run now asks the destination for its own diff. If that is not empty, it compares the trees whole, and compares the contents of whatever either diff names.

**Unfinished frames.** The first version (6374c5b) held those files open at the destination while it took the snapshot. That missed a fenced node's frames, and left every half frame
looking finished in the destination's live tree and its later snapshots. Now the owner may set a file's `abandoned` flag, and the copier carries it like any attribute.
That also deleted the code that worked out the open files from two diffs. It costs one more listing of each visited directory in realmfs.
A live listing shows a file as unfinished for a moment after its close: 8 of 12 exports right after `cp -p` complained. A source's directory with such files is now listed again for up to 2 s.

**Removing needs `--delete`.** The first version always removed what the source lacks, so `sync /old/show /mnt/shows`, typed as for `cp`, emptied all shows.
A send still removes what the destination's earlier snapshot holds, since that loses nothing.

**A lost ACL.** Clearing the group's bits is not enough: `u:bob:---` on a file that all may read would let Bob in. The mode now has what every user of each class had.

**No holes are punched.** A patch that would need a new hole replaces the file instead.

## Calls for each small file

Counted for 5,000 files of another owner in 100 directories, on a mount without leases: 3.2 to 3.5 steps in 0.3 to 0.6 commits, 1 lookup, 3 writes, 1 read, and 9 stats.
The stats were 12 until the copier checked a file's attributes once instead of after each change. In a directory that the run has made, which nobody else can enter yet, a file is created with its final mode.

## The bottleneck was in the client's log

These figures are the first version's, from three server machines and one client, of 8 cores each and about 2 ms apart. The tree has 20,000 files of 1 to 64 KiB in 400 directories.

| | Files a second |
|---|--:|
| 128 workers | 508 |
| 512 workers | 570 |
| 128 workers, with joined writes | 980 |
| 512 workers, with joined writes | 1,670 |

More workers did nothing, and the mount made one commit for each file. Writes must commit in order, each close cuts the log, and neighbouring closes were on different shards.
So every file waited for a round trip of its own. That version joined writes that had piled up into one step across shards.
That serves any program with many threads, and a Samba gateway too. A save that finds no pile is not affected.

## Reading back

We first read every file back. On a 1 Gbit/s link that gave 65 MB/s, against 107 without. Our guess was that files ended together, so that reading and writing took turns. But
limiting either made no difference. Two separate mounts read and wrote at once at 87 MB/s of writes, so most of the loss is inside one mount, perhaps because a store's answer waits
behind the bytes that it is sending. We did not find it. The stores check each write against the mount's checksums anyway, so large files in realmfs are no longer read back by default.

## What is left

- One directory takes 120 files a second. The kernel holds the directory's lock for a whole create, and that is a commit.
- A large file that was interrupted starts again from its first byte.

## Joined steps

The log again joins writes that pile up on several shards (`writelog/join.go`). A joined step needs the timeline and all its shards, so we had left this out. But writes are joined only
if they would take four commits in a row, each of which waits for the shards of those before it. Writes that interleave have always crossed shards in the same way.
The main job was timed only with this and other changes [together](comparing-with-peers.md#one-round-with-pins-and-kept-leases).

10,000 files of up to 32 KiB in 200 directories, all on one quiet machine with 32 cores, three runs in turn: 702, 649 and 695 files a second without it, and 1,034, 960 and 1,041 with it.
The metas' CPU fell from 3.6 ms a file to 2.0.

**We wanted 2,000.** The mount now spends 3 ms of CPU on a file, in a flat profile, and one thread at a time reads its 18 requests. On six cores, not reading files back gained a quarter.
Opening them with `O_DSYNC`, which spares the [markers](marker.md), gained nothing.
