# Read leases

## The problem

Render nodes mostly read. A task looks for 60 libraries along 30 directories, reads 200 textures and saves one frame. At d6cd3c2 every
open and every missing name was a question to one leader: 1,500 messages and 5 to 8 s for a second task, with servers 2 ms away. Once
[the kernel cached no names](no-names-in-the-kernel.md), every step of every path was a question too. Yet a call by path must
see the latest change, a snapshot must wait for no client, and the slowest saves must not get slower.

[architecture.md](../docs/architecture.md#read-leases) has the design, and [the job launch](job-launch.md) the measurements. This
page gives the choices. Only the chosen side of each was built, unless it says otherwise.

## Choices

**A term for each shard, not a time for each lease.** A writer must wait out whatever a paused holder could still use. With a time for each
lease, that is either long, or thousands of leases must be renewed twice a second. With one term, one call renews them all.

**Leases last until they are recalled.** The first plan let each run for a tenth of the directory's quiet time, at most 60 s, and needed a
second mechanism to confirm many directories for a task that starts half an hour later. An idle holder costs the leader about 100 bytes a
lease and costs writers nothing, since its recalls wait for its next renewal. So the second mechanism is not needed. The price is that
a new leader, or one whose table is full, makes clients fetch their metadata again.

**The leader holds a change; it does not answer "later".** "Later" would let a close overtake a create that waits for a paused reader. But it
is an outcome that must go through the log, and the client must take the step out of its own log again. Holding costs that close at most
0.5 s, and only if a reader of that very directory has just stopped. We took the simpler side, and [later had to take the other](fixed/bug-reads-paused-reader-delays-snapshot.md).

**The machine checks the recalls.** The leader decides what to recall before it proposes, from a state that may have moved on by the time
that the command is applied. An unlink, for one, changes an inode that the request does not name. Instead of locking all that a command might
come to touch, the command lists what was recalled. Applying it works out what it really breaks, and turns it back if something is missing.
The leader's guess can then be cheap and wrong. It is wrong for the removal of a hard link whose first link is elsewhere, which costs a second entry.

**A client surrenders what its own change breaks.** It drops those leases before it sends the change and names them in it, so a save waits
for no recall of its own. Updating the cache instead would save a lookup in a private directory, but needs rules for every way in which the update can race. [A run of changes now does that](kept-leases.md).

**A file is covered through its first link, at its own shard.** The plan left out hard links and files that had moved to another shard's
directory, and published trees are full of both. A lease named by a shard and a directory covers them with no new kind.

**`.snap/NAME` is promised by the timeline.** Everything below it is cached for good, but that one name was asked for at every call by
absolute path. A shard cannot lease it, because a deletion reaches the shard as an event, which must not wait (R1). The timeline's leader
proposes deletions, so it can wait before them. It recalls nothing and only lets its promise run out.

**The third miss fetches a page.** A save looks up two names, and must not pay for a listing of the shot.

**A leader trusted its majority for 0.1 s**, until [that gave wrong answers](fixed/bug-reads-paused-vm-meta.md). A read that no lease answers used to cost two round trips: one to the leader, and one from there to
a follower, to make sure that it still leads. Each lookup of a save in a busy shot is such a read. Now any barrier or commit of the last 0.1 s
stands in for the second trip, and a successor waits 0.125 s before it serves. That wait is the price, at every change of leader. Both sides
were built: `9c564e6` always asks, and `f52451c` trusts.

## Wrong guesses

- We fetched a page at the first miss under a lease. That put a listing on the path of every save into a quiet directory.
- A surrendered lease still counted as a pending recall, so the *next* client's change waited up to 0.5 s for an acknowledgement that nobody
  was going to send. A test of closing a client showed it. The leader now settles it at once, unless the request is a late repeat.
- A rollback rests after each batch for as long as the batch took, and so rested for the wait for leases too.
- We thought that reads were linearizable already. One client could see a rename between two shards, and a later one miss it, because a lookup did
  not wait for a prepared change of its name. It does now.
