# A rollback and its writers

## The problem

A rollback ended the leases in its tree. A mount that had accepted a write there then had its commit refused, and a
refused commit breaks the log (P2), so the mount lost its session: its writes in other shows, and its locks. Any user
could do that to a mount by rolling back a directory of their own. The fault load had shown it, and we had widened the judge.

## Options (reasoned, not raced)

| Option | Why not |
|---|---|
| Recall the leases and wait | A paused mount would hold a rollback up for 30 s. |
| Only ask for a flush | It narrows the window. A paused or busy mount still misses it. |
| Accept the commit, and drop the part in the tree | A snapshot above the tree, taken while the copies are built, would have later writes without the dropped one. A hard link outside the tree would lack it for good. And a rollback that is then refused would have lost it in silence. |
| Hold such a commit until the rollback is over | It stalls that mount's other saves, and leaves the hard link wrong. |

## The choice

A rollback already brings a changed file back as a new inode. It now does the same for every file whose lease it voids,
and leaves the lease with its holder. A late commit is then an ordinary write to the old inode, as after a rename over an open
file. Nothing is dropped, so P2 needs no special case: a snapshot taken before the switch shows the write, one taken after shows
it overwritten, a name outside the tree shows it for good, and a refused rollback has lost nothing.

One promise remains: the undo snapshot has all that was ever confirmed. So the outcome of a commit lists the files that it
changed under a void lease, and their descriptors get ESTALE in place of a confirmation. For a commit across shards the list
travels with the prepare and the decision. That is exact, because an attempt that was prepared before the freeze is aborted.

Writers first get 500 ms to flush, by the path of `snapshot create --flush`. Nothing depends on that; it only puts more of their work in the
undo snapshot. A paused writer costs a rollback the whole 500 ms. The Go library leaves the wait to its caller.

## What it costs

- A file that was leased and unchanged gets a new inode, and is parted from its hard links outside the tree.
- A writer that opened such an outside name gets ESTALE too, since a lease belongs to the inode. Its accepted writes are kept.
- A save pays one lookup in the table of leases for each file.
