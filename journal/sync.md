# A parallel copier, and a second site

## The problem

One `rsync` stream imports 25 small files a second when the servers are 2 ms away, because each file is several commits in a row. A studio has hundreds of millions.
`fpsync` runs several streams, but does not keep hard links between them, and nothing existing can use a snapshot's diff. So we wrote `realmfs sync`.

## One copier for both jobs

The plan was a sender that speaks to both clusters' servers. We made the copier use only system calls on two mounts instead. The same code then imports, exports and
sends, with the caller's own rights, and a server gains no new way to be changed. All that realmfs adds is a list of what to look at.

**The diff for people is not exact enough.** It leaves out whatever looks the same. If `A` is renamed to `B`, a new `A` is made, and `f` is moved back, it does not mention `f`.
Applied to a copy, that leaves `f` in `B`. So there is an exact diff too (`internal/compare/exact.go`). A test makes random renames, exchanges, links and moves in and out
of a tree, and compares the second site after each snapshot.

**Where to remember what was sent.**

| Option | Verdict |
|---|---|
| By the snapshot's name alone | Both sites may have a `monday` with other contents, and the diff would then be applied to the wrong tree. |
| An extended attribute on the destination | The copy would differ from its source. |
| A number in the destination's snapshot | Chosen. It is committed with the snapshot, so it cannot be early or late. |

**After an interruption** the plan was to roll the destination back. That loses the progress, and its undo snapshot would show the very half that the second site must never show.
A run now asks the destination for its own diff. If that is not empty, it compares the trees whole, and compares the contents of whatever either diff names.

**Unfinished frames** are known by their write leases, which no copy has. The copier therefore holds those files open at the destination while it takes the snapshot.

## The bottleneck was in the client's log

[The figures](results/sync.txt) are from three server machines and one client, of 8 cores each and about 2 ms apart. The tree has 20,000 files of 1 to 64 KiB in 400 directories.

| | Files a second |
|---|--:|
| 128 workers | 508 |
| 512 workers | 570 |
| 128 workers, with joined writes | 980 |
| 512 workers, with joined writes | 1,670 |

More workers did nothing, and the mount made one commit for each file. Writes must commit in order, each close cuts the log, and neighbouring closes were on different shards.
So every file waited for a round trip of its own. The log now joins writes that have piled up into one step across shards (`client/internal/writelog/join.go`).
That serves any program with many threads, and a Samba gateway too. A save that finds no pile is not affected.

## Reading back

We first read every file back. On a 1 Gbit/s link that gave 65 MB/s, against 107 without. Our guess was that files ended together, so that reading and writing took turns. But
limiting either made no difference. Two separate mounts read and wrote at once at 87 MB/s of writes, so most of the loss is inside one mount, perhaps because a store's answer waits
behind the bytes that it is sending. We did not find it. The stores check each write against the mount's checksums anyway, so large files in realmfs are no longer read back by default.

## What is left

- One directory takes 120 files a second. The kernel holds the directory's lock for a whole create, and that is a commit.
- A large file that was interrupted starts again from its first byte.
