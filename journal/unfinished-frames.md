# Knowing that a frame is unfinished

A supervisor wants to know whether a snapshot caught a frame half written. An inode records who holds
its write lease, and a snapshot keeps the inode, so that looked free.

**It was not quite true.** To spare a plain save a commit, a handle gives up its lease at its first
fsync, and at any close that has something to confirm ([save-path.md](save-path.md)). The kernel does not
say which close is the last: a shell's `echo >&3` closes a duplicate, and so does any child that exits.

| Option | Why not |
|---|---|
| Keep the lease until the last close | A third commit for each save. |
| A flag that some later commit clears | A frame that is finished would look open for a while, on every save. |
| Ask the clients at the snapshot | A snapshot waits for no client (P5). |
| **Take the lease back if the handle stays open** | Chosen. It leaves a short blind spot. |

**Wrong guess.** We first waited 250 ms, thinking that nobody takes a snapshot so soon after. The first
trial by hand did: starting the `realmfs` command from a shell that has the frame open is itself such a
close. Now the wait is four times as long as the handle's commit took, from 10 to 250 ms, and a client
that takes a snapshot first takes back its own leases. In the main job without held files, at 40 saves a
second on three cores of a busy machine, none of 327 saves took a lease back.

**The warning at `create` is bounded** by 100 ms, once it has seen 1,000 names. On a tree of 50,000
files `create` took 0.12 s and said that it had checked only a part; `frames` took 2.0 s. A directory
that was not read to its end is left out, since half a listing shows gaps that are none.

**A rollback hid open frames.** It makes every client on its shards give up all leases, and nobody took them
back; the end-to-end test met this once, beside a test of rollbacks. Handles that have confirmed something now
do. One that has not looks finished until its next write. That is still a gap: the test met it
too, and now runs when no rollback does. The cure is for the shard to name the leases that it voided.
