# When a recall fences a client

## The problem

A write lease comes back only behind the holder's whole log, and a fence loses that log. The shard counted 30 s against a holder, with four excuses, and each gap between them lost accepted writes:

| Case | Why it was fenced |
|---|---|
| [20 MiB behind 8 KiB/s](fixed/bug-very-slow-link-is-fenced.md) | Its word that it was sending counted for 30 minutes in all. |
| [Metas' disks that stall for 4.3 s at a time](fixed/bug-fix13-crawling-meta-disks-fence-sound-mounts.md) | An outage takes 5 s without a commit, and each commit began that count anew. |
| Stores that are slow with each write (by reading) | A write that has arrived is no longer "on its way". |

## The options

Only the last was built. The figures for whole writes are from [an earlier trial](bug-claimed-slow-link-keeps-a-lease.md).

| Rule | Why not, or why |
|---|---|
| Fence only a holder that has stopped polling | The least code. But a wedged mount polls, and so does one that reaches no store. Each would keep its files until an operator came. |
| Fence unless a store has had a whole write in 30 s | It fences honest mounts. At 128 KiB/s with 12 stores no store got a whole write for 72 s, since they all arrive side by side. |
| Count the bytes on the stores' sockets | A connection belongs to no session, so the transport would have to decode requests. It sees nothing of a client that waits for a base or is turned away. A liar defeats it with a byte a second. |
| Let the client report its progress | Mounts of level 3 would not, and they run for weeks after an upgrade. |
| **The stores report whole writes, and the holder's word bridges the gaps** | It needs nothing new of a client, and fences nobody sooner than before. |

## The rule

- Once a recall is 2 s old, the shard asks the stores every 2 s what they have stored for the holder (`shard/recalls_progress.go`, `store/progress.go`). A store follows only the sessions that it is asked about, so other writes pay one lookup in an empty map.
- A write counts once enough members of its group for a commit have something new. A client that reaches one store sends it write after write, and must still be fenced.
- Each such write sets the count towards the fence back to zero. The holder's word that a write is on its way counts for 29 minutes from the last one. That is long because a client that is turned away, or lacks a base, shows the stores no write, and had 30 minutes before.
- The count stops while a store has had one of the holder's writes in hand for over a second, and while any Raft group has taken over a second for an entry in the last 5 s. It is not reset, so a wedged holder is fenced once the servers have had 30 good seconds in all.
- None of this helps a holder that does not poll.
- Once a recall is 30 minutes old, not counting outages, a request for that lease gets ETIMEDOUT. `status` lists the holder from the first minute, and is unhealthy from the thirtieth.

## Wrong guesses

- **One count would do.** A mount reads the count, and ends a ring of copies at 15 s. If its other programs' writes reset that, the ring would last for 30 minutes. So `blamed` goes on as before, and only `idle` is reset.
- **Raft's ticks can time an entry.** A crew that waits for its disks looks idle, and leaves out every other tick, so stalls of 1.5 s went unseen. The clock times it.
- **EAGAIN for the waiter.** Go's `os.File` takes it as a reason to wait for the poller, and many programs just try again. EBUSY already means a rollback or a reservation to the client, which drops a write-back for it.
- **Every waiter can fail.** The bytes of a write-back were accepted long ago, so it waits on. One can also share the request of a plain write, so the client repeats it.

## What it costs

A holder that keeps writing other files, and never gives this one up, was fenced after 30 s. Now the others wait for 30 minutes and then fail, until it stops or an operator fences it. A fence would lose those other writes.
A new leader of the shard begins all counts anew. Stores of level 3 do not answer the question, so until two members of a group have been upgraded, the holder has only its word, as before.

A link on which no write arrives for 29 minutes counts as no link. Over sockets that is one below about 9 KiB/s for each connection, since a server drops a frame that takes 30 s for 256 KiB.
