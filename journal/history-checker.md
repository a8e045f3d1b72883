# The history checker

**The problem.** To say that a snapshot is right, one has to know what it may contain, and under
faults many calls have no known outcome. A general search for a legal order of concurrent calls is
exponential, and says little when it fails.

**What we did.** Every name has one writer, which makes one call at a time and retires at its first
error. Its history is then a line, whatever was lost, and a snapshot has to equal a model after some
prefix of it. The times of the calls bound that prefix (P1), and the writers of one mount must agree
on a moment (P2). Bytes name the call that wrote them, so a violation reads "holds call 12 but not
call 11" and not "wrong checksum".

Considered and not built: letting a writer carry on after an error, from what it reads back. A
commit of a killed mount may still arrive after that reading, so the model would have to branch.

**Partitions.** One namespace for each node needs addresses, a bridge and a way in for the tools.
One namespace for the cluster, with a group id for each node and nftables marking the connections
that it opens, needs none of that and cuts single directions. Relays would turn silence into resets.

**Disks.** Killing a process loses nothing that it had written. Shutting down an ext4 on a loop
device without a flush does, and it caught a store that did not sync in a run of 25 s.

**Wrong guesses.**

- We thought that a heavy load would notice a snapshot that takes effect late. It did not, even at
  50 ms: a busy mount hears of every snapshot within a millisecond or two, and then R3 hides the bug.
  And `mkdir` in `.snap` itself waits for the top directory's shard. The bug showed once the load
  had lulls, and a writer that changes a file further down the moment that a snapshot returns.
- The rig first gave a meta with a full disk one second to stop, and then took its end for a crash.
  One needed longer. It now asks whether the node's last words are about the full disk.
- The judge first demanded that a file stay usable after its last name has gone, even through a
  fence. The cluster cannot keep a file for a client that it has given up. The judge now allows
  ESTALE for just that case: no name, and a fence since it was opened.

**Rollbacks and clones** have directories of their own, with one director each, whose steps are all
confirmed. A rollback in the writers' tree would have ended every writer's line at once. Wrong guesses:

- Two planted bugs, which let readers and snapshots see half of a rollback, went unnoticed. The
  directories were too deep to be spread over shards, so one command switched them all. They are now
  made near the top and moved down.
- We took a rollback to fail only the writers in its tree. It ends the session of a mount that has an
  unconfirmed write there (R14), which is now documented. The judge allows errors on just that mount
  for a few seconds, and only one rival in eight is busy, or that excuse would hide other errors.
  That was the wrong response: the system was at fault. It has been [mended](rollback-and-writers.md), and the excuse is gone.
- The director first trusted `stat` by path right after its rollback, which may lag by a second. It
  now opens the file first, after which no lag is allowed.

**Half-alive nodes** (`--harsh`). Every fault had been total: a node was dead, stopped or cut off. A frozen ext4 gives a
process that answers heartbeats and finishes no write, one that is shut down under it gives EIO from `fsync`, and nftables
can drop only large packets or reset connections at random. An operator's fence gives twenty fences in the time of one.
These are in a deck of their own, so that old seeds play as before. We expected a leader with a hung disk to stall its
group. It does not: the slowest call in 32 s of that took 3.3 s, since a commit does not wait for the leader's own disk.

The first run with a render node's mount ran out of time in the final reading. Four mounts took snapshots and three deleted
them, on a machine with a load of 130, so 303 were left, and each was read four times. The load now has more deleters
then, and the final reading keeps its three mounts and its limit.
