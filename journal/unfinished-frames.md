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
| Take the lease back if the handle stays open | Built first. It left a blind spot of 10 to 250 ms. |
| **A mark that the releasing commit sets, and a message clears** | Chosen. |

**Wrong guess.** We first took the lease back after 250 ms, thinking that nobody takes a snapshot so soon
after. The first trial by hand did: starting the `realmfs` command from a shell that has the frame open
is itself such a close. Shortening the wait only made the wrong answer rarer.

**The mark.** The commit that gives up the lease says whether the file is still open, so there is no
instant between the two. What had spoken against a flag was clearing it: promptly takes a third commit,
and lazily makes finished frames look open. But nobody reads the flag except a snapshot. So the last
close sends the shard's leader a message, which it only keeps in memory, and the leader puts what it has
heard into the very command that brings the next snapshot, or into one at its next tick. A save still
takes two commits and waits for nothing new. It costs one more small call and one more write of the
inode. The message races only with a snapshot request, which has the timeline's commit to go through
first. Each poll lists the files that are unfinished, so a new leader makes up for what the old one lost.
On a busy machine, 1,200 small saves with a mark had a median of 5.29 ms, and 1,200 without 5.14 ms.

**The warning at `create` is bounded** by 100 ms, once it has seen 1,000 names. On a tree of 50,000
files `create` took 0.12 s and said that it had checked only a part; `frames` took 2.0 s. A directory
that was not read to its end is left out, since half a listing shows gaps that are none.

**A rollback hid open frames.** It made every client on its shards give up all leases; the end-to-end test
met this beside a test of rollbacks, and for a while we ran the two apart, which cured nothing. Now the
shard lists the leases that are left, and any that a client gives up leaves a mark. Listing those that
were voided would do too, but a lease that is missed must be given up, not kept.
