# What grew in the soak

In half an hour a mount went from 237 to 293 MiB, and the disks from 3.7 to 4.4 GB for the same data.
We found three leaks, and one oddity. After the fixes a mount levelled off near 229 MiB, and the disks at 3.9 GB.
[past-measurements.md](past-measurements.md#the-soak) has the latest runs.

## The kernel never forgot an inode

Two heap profiles, 100 s apart at seven times the usual rate, differed by 22 MB in the mount's table and
by little else. The table must keep a node until the kernel forgets it, which it does when it is short
of memory or finds the name gone. Nobody looks up the files of a deleted snapshot again.

| Way to make it forget | |
|---|---|
| Invalidate the name | Detaches a working directory or a mount point that is there. We cannot see those. |
| Remount | Needs root, and drops every asset's pages too. |
| **`FUSE_NOTIFY_PRUNE`** | Drops only what nobody uses. Needs Linux 6.18. |

We built only the last, with the first as a fallback for an inode that a shard says is gone. So an older
kernel keeps live files without a bound, and dead ones no longer. The pruner never edits the table: it
waits for FORGET, so path checking meets nothing that memory pressure could not cause. It compares a
sample of 2,048 nodes at a time, since a scan would hold the lock that every request takes.

A `find` over 142,000 names now peaks at 46,000 nodes, with a limit of 32,768. We had guessed 512 bytes
for a node and measured 800, so the default limit became 21,000.

Nodes get an eighth of `--cache`, and the client's names and inodes up to 16 MiB. That leaves 96 MiB for
data by default, where there were 128. So 32 MiB of the fall in a mount's size is no cure, only a
smaller cache. The price of the bound: a file's pages leave the kernel's cache with its inode, so a
node that rereads more than about 20,000 files needs a larger `--cache`.
Tests: `TestAMountForgetsTheInodesOfDeletedSnapshots`, `TestTheTableStaysBoundedAndKeepsWhatIsInUse`.

## Segments that never settled

Our first guess was that reused segments ratchet up in size. Their mean stayed at 25.7 MiB. Then we
listed each segment's age and live share, and found old ones at 11 to 31%, where compaction should begin
at 50%. It waited until a segment had not changed for 3 s. But each patch to a file counts all of the
file's blobs anew, so one 4 KiB piece of a busy file kept a whole segment changing. Only the rule for
segments under 10% applied, so the disk could have reached ten times the data.

Now a segment is also ready if its live share has not moved by a sixteenth in 20 s. A plain limit on age
would copy segments in the middle of a large deletion. The stores write 3.5 bytes for each byte saved,
where they wrote 3.45. Test: `TestAnObjectThatIsPatchedAllTheTimeHoldsNoGarbageBack`.

## Maps with a bound on their length

With the inodes bounded, a mount still crept up by 9 MiB in 18 minutes. Go splits a map's parts and never
joins them. The client evicted names in the order of iteration, which empties some parts while others
fill. In a model, at most 16,384 names took 3.8 MB at first and 15 MB after 16 million had passed. The
client now copies its two maps when it sweeps them.
Test: `TestTheCacheOfNamesDoesNotGrowWithTheNamesThatPassThrough`.

The mount's table is not copied, since with a large cache that would stall every request. With random
removal the same model went from 1.6 to 7.1 MB and stayed there, so some creep remains.

## The scrub made the metas seem to write 20 times as much

From minute 10 the metas were charged 7 to 18 GiB of writes in three minutes, where they had 0.6. That is
when the first scrub reads the Raft log, whose files are reused. Read-ahead cached them in 64 KiB pieces,
and each small append then dirtied a whole piece. On a loop device the process was charged 64 KiB a sync
against 4, and the device got the same bytes either way. So on ext4 it misled and did little harm. The
scrub now reads nothing ahead, and in a run of 16 minutes the figure stayed level. No test covers this.

## Looked at, and bounded

By reading: the Raft logs (4 to 8 MiB a group), sessions' outcomes, the timeline's events and the stores'
ledgers. The soak has only four sessions, so it does not test what sessions leave behind. The six stores'
indexes took 3 MiB together. A meta stays near 118 MiB; with more files its 192 MiB cache would fill.
