# The client's reader and its tree became packages

**The problem.** `client.Client` had 217 methods and one mutex. Every block of a cached read took that mutex, only to count a hit.
The rules for reading under leases could be tested only through a whole simulated cluster.

**The reader** (`client/internal/reader`) works by version, and a version never changes, so it needs nothing of the session. It has its own lock, which only a miss takes.
A read still takes `Client.mu` once, to make its plan from the file's record and its uncommitted writes.

**The tree** (`client/internal/tree`) has the table of inodes, the metadata cache, and stats, lookups and listings. It reaches the shards through an interface, which its tests fake.

| Option for the tree | Verdict |
|---|---|
| Its own lock | Not built. An open under a lease sends nothing, so the file must be open before the next poll acknowledges a recall, or the shard frees it. And a record must move on together with the writes that build on it. Both would need the two locks at once on every open and every commit. |
| The host's lock, as the write log has | Chosen. |
| Two tables, one of records and one of open files | Not built. Each would have to ask the other before it evicts an inode or takes in a record. |
| One table, whose entries the client extends by embedding | Chosen. The tree asks an entry three things: whether it is in use, whether it has uncommitted writes, and when those change. |
| `Node` and `Attr` as aliases of the tree's types | Not built. `go doc` would no longer show their fields. |

`Glance` stayed in the client, since it uses no cache. Nothing was timed.
