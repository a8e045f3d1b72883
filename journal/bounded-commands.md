# Bounding what one command can do

Every replica applies every command, and applies it again after a restart. So one command that is wrong or
endless does more harm than any flood of requests. A review with a hostile client found three such commands.

## Two commits shared one decision

An attempt across shards was named by its session, the commit's number, and the term and try counter of the
leader that drove it. The client chooses the first two, and two shards can be level in the other two. A client
sent a harmless `mkdir` to one shard and a forbidden `rmdir` to another under one number. The timeline allowed the
first, and the second shard took that for its own decision. A held snapshot was lost with its directory.

An attempt now names its home shard. We also thought of having the decision carry a digest of the parts. That
would find such a mistake, but a unique name rules it out, and costs four bytes.

We then looked for other names that a client can guess. The inodes that a rollback builds are out of sight, but
their numbers are predictable, and nothing kept a client from moving a directory into one. They are now frozen
with the target.

`fsck` had seen none of this. Each shard has its own copy of the tree and of the snapshots, at exactly the position
of its entries, so most of the comparison is exact on one frozen state. Only entries whose inodes are on other
shards need a second look to tell damage from a concurrent rename.

## Aborting a rollback

The damage left a rollback that failed for ever and kept its directory frozen. All the reading of a rollback is
done while it builds, so that is where it can get stuck, and until then nothing of it is in sight. An abort is
therefore allowed only before the switch. Undoing half a switch would have needed a second plan, to serve a case that
only a dead shard can cause and that an abort would not mend. The copies have one range of inode numbers, so
discarding them needs no list.

## Depth

A chain of 1.4 million directories overflowed the stack of every meta node, at each restart too. The searches
are now loops, and the depth is limited to 2,048, which is the most that fits in `PATH_MAX`.

A rename must know the height of what it moves. The options were:

- **Walk the subtree.** That makes a rename cost as much as its subtree, in the timeline's only thread.
- **Keep a height that only rises.** It is cheap, but a directory that once held something deep could never move down again.
- **Count each directory's subdirectories by height.** The height is exact, and a change touches only ancestors.
  An ordinary `mkdir` rewrites its parent's record. We chose this.

The timeline checks it as it decides, so concurrent renames cannot beat it. A clone or a rollback is checked as it
begins to switch, and reserves its levels until it is over. We first planned to exempt rollbacks, since they bring
back what was once legal. But moving a directory down and rolling it back can be repeated without end.

## Weight

The size of a request does not bound its work: eight bytes can name an inode of 128 KiB that is 2,048 levels deep.
We considered counting work as it is applied, and ending the commit at a budget. The count would have had to be the same
on every replica, whatever its caches and the order of its maps, and a mistake there makes replicas diverge. So
the leader weighs a command against its records before it proposes it. The save of one file is not weighed,
since it can be neither split nor refused.

These are single runs on a busy machine, with the state in memory. The time is that of the applying thread.

| Command | CPU | Allocated |
|---|---|---|
| `mkdir` at depth 2,048, on the timeline and three shards | 6 ms | 1 MiB |
| The heaviest step that is allowed: 640 files at depth 2,048 | 0.23 s | 171 MiB |
| The same with 500 files of 128 KiB of extended attributes each | 0.52 s | 697 MiB |
| `chmod` of a file with links in 32,000 directories at that depth | 0.27 s | 23 MiB |
| The end of a session that holds 65,536 leases | 0.71 s | 109 MiB |
| Truncating a file of 100,000 objects | 2.9 s | 185 MiB |

The test that our own client stays below the limit found a bug that needed no attacker: see [bugs.md](bugs.md).

## Sweeping

The last two rows could not stay. Refusing a large truncation would lose an honest client's writes, and doing it in parts would let a
snapshot see a size that nobody set. So a command drops 256 objects, and the leader sweeps up the rest (`internal/meta/shard/sweep.go`).

We first meant to leave the objects beyond the file's end, and to make a file that grows again wait for the sweep. But one commit can both
cut a file and extend it, which is what `O_TRUNC` and a write do. So each object record now has the generation of the file that wrote it, and
the inode lists its *cuts*. A cut hides the older objects from an index on. Snapshots and clones see the cuts of their own state of the inode.

Our first sweep kept a hidden object for any snapshot that was taken before its record was dropped. That gave no wrong answer, but
held space for nothing. The simulation's census found it when we let a command drop only one object. A cut now has its position, and an
object's life ends there. If a second truncation overtakes the sweep, the later position counts, so a snapshot between the two can still hold too much.

The count of allocated bytes includes what is hidden, since finding the true sum means reading every object. A client reports at most the file's
size, so `st_blocks` is too high only for a sparse file, during the sweep and in a snapshot from that time.

On real processes, truncating a file of 50,000 objects that a snapshot held took 14 ms. Beside it the slowest of 201 small saves took 31 ms, against 16 ms before it.

The end of a session frees 8 MiB of records at once, which is a few thousand ordinary files. The rest stay leased until they are swept.

**What was still not bounded then.** The start of a rollback, deep trimming, many closes at once and files with many links. We [later did count work](fixed/bug-security-one-truncation-stops-a-shard.md)
as it is applied.

## Inherited snapshots

`DIR/.snap/_NAME_INODE` skipped the modes of the directories between the snapshot's and `DIR`. The kernel can check
only what is on the path, and tells a mount only its caller's first group. Checking every ancestor in the mount would have
shut out the members of a show's group. So the mount skips the ancestors that are still above `DIR` with the same owner, group and mode,
and checks the others itself. A member whom it cannot recognise still has the full path.
