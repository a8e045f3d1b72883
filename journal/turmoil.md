# Leaders under overload

**Problem** On [10,000 mounts](where-the-time-goes.md), a burst of 3,500 saves a second for 10 s ended the farm for good. In the next five minutes leaders changed 770 times, and saves waited for 230 s.
10,000 mounts that started at once did the same.

**Cause** The burst put up to 1.3 s of queue in front of the metas, and Raft's messages stand in it too. Four things then fed each other.

- A leader that is silent for 0.5 s is replaced, and one that is far slower than its peers hands over. Under overload, that is whoever leads.
- Each change brings a question, a poll and renewals from every client, which is about 40,000 calls.
- Each group went back to its preferred leader 3 s later. Most changes were such hand-overs, and few a lost majority.
- The stores did not count as a crowd. They sent 34,000 of the 44,000 probes a second.

## What was tried

All of it applies only from 1,000 sessions on, or from 1,000 stores times groups. Smaller clusters behave as before.

| | Result |
|---|---|
| Nothing | As above |
| Stores count as a crowd, and probes are 4 to 7.5 s apart. Three changes within 20 s are a *turmoil*, in which silence may last 3 s and nobody hands over for being slow. | On better machines the same burst and start caused no change of leader, which proves little. At 7,000 and 14,000 saves a second no majority was lost, and probes stayed under 7,000 a second. **But the farm did not catch up in 130 s.** |
| Also: no heir gets more than its share, and in a turmoil a slow leader sends groups home | On the same machines, 70,000 saves in 10 s were done after 23 s, and 140,000 after 63 s. Leaders changed 18 times in all, and no meta led more than four groups. |

The second version failed because a slow leader gave all its groups to one heir, which was then slow. After three such steps one meta led seven of nine groups, and the turmoil froze that.
Each minute the whole lot moved on. A hand-back needs a smooth link, which an overloaded leader has to nobody.

The parts were not measured singly on many machines. In the simulation, a crew whose every new leader's link jams twice for 1.5 s never settles without the turmoil's rule, and has one more election with it.

**Cost** In a turmoil a paused meta delays saves for 3 s, and a slow one keeps its own groups. So O36 does not hold for a large farm's fourth change of leader within a minute or so.
A lost leader's groups return after 15 s, not 3. A store of a large cluster needs 9 s or more to go round a broken link to a meta.

**Not built**

- A timeout that follows the round trip to a majority. The queue forms at one meta at a time, where the others' round trips do not show it.
- One gap between probes for all shards together. A caller behind a broken link would need that long for each shard.
- Raft's messages in a queue of their own. That is the real cure, but the queue is in the network: it needs a second interface, or priorities in the switches.
- Refusing saves that the metas cannot serve. Their backlog is in the clients.

**Wrong guesses** That the probes came from mounts without a session. That keeping leaders would do, wherever they happened to be.

**Left** [A farm that starts together with its metas](bug-farm-that-starts-with-its-metas-drowns-them.md).

## A second overload

On [slower machines](where-the-time-goes.md#the-last-table), 70,000 saves in 10 s still changed leaders. When more such overloads followed 30 s apart, the root's shard had nine changes in four minutes, and a save waited for 252 s.
The metas also reached their limit of 20,000 open files, and turned clients away.

A new leader knows no leases, so each mount drops that shard's part of its cache. Every save under way then asks for the top directory, four at once on a mount, and all wait in the line of that one inode.
A dump of the root's leader also showed 22,000 goroutines at the mutex inside `stateLock`, which each reader must take again after a `sync.Cond` has woken it.

**Tried** A lock with atomic counts and channels, as `sync.RWMutex` works (`scripts/farm/state_lock.go.txt`). The two took turns under 10,000 mounts, in the order new, old, old, new, old, new.

| | The lock that is kept | Without the mutex |
|---|--:|--:|
| Goroutines at that mutex in an overload, in one dump each | 11,000 | 0 |
| The p99 of 3,500 saves a second, s | 3.5, 2.0, 3.0 | 1.1, 1.7, 2.7 |
| 70,000 saves were done after, s | 41, 27, 29 | 20, 33, 53 |

**It was not kept.** The queue went, but the overload was no shorter, and leaders changed as before. The burst may gain a tenth, to judge by neighbouring turns, but it drifted by more than that.

**Next** Let leases outlive their leader, or let a mount check its cache in one call. Short of that, a mount's saves could share one `Stat`.

**Wrong guesses** That the `Stat` came from late renewals. That the longest queue in a dump was the bottleneck.
