# The client's log

P2 wants commits to be prefixes of one log. A save wants few commits and few copies.

**Writes coalesce between cuts.** A stretch of the log keeps one delta for each file: how much of
the old contents is kept, and the extents written over it. An fsync, a close, a namespace change,
a recall, a new context, 16 MiB or a timer cuts it. Bytes are copied once, and never changed
afterwards, so stagers and readers use them without a lock.

**Across shards: in turn, up to three.** A delta remembers its first and last write, which is
enough to tell where a stretch may be split. Medians of 60, three runs, 100-byte patches and a
sync, through the library on loopback, on a machine with a load of about 80 on 32 cores:

| | ms |
|---|---|
| one shard | 3.0 to 3.6 |
| two shards, in turn | 4.8 to 6.0 |
| three shards, in turn | 6.9 to 8.3 |
| two shards, one step across them | 8.3 to 10.2 |
| three shards, one step across them | 9.0 to 10.5 |

Each further local commit costs about 2.2 ms, so a fourth would only draw level. Splitting as the
writes arrive was rejected on paper: two threads that alternate would cut each other's objects.

**A caller that still waits may be overtaken.** It is concurrent with whatever follows, so one
commit takes every such operation for its shard. Writes that have returned are never overtaken.

**A patch builds only on a committed base.** If an earlier delta changes the same object, the patch
waits for that commit. Chains of staged versions would save that wait, but a move or a restart of a
store anywhere in the chain would then mean staging everything after it again.

**The header, a wrong guess.** We staged each object the moment it was full, and sent a write back
into the header as a small patch on it. When the header follows at once, the patch has to wait for
its base: 1 MiB and a header took 9.9 to 10.8 ms, against 7.7 to 8.0 for the 1 MiB alone and 7.1
to 7.4 for sending it all again (same runs as above). Sending again can double the bytes. So a
file's first object now waits 5 ms, or until a second is full, and a small frame is staged once.

**Close after fsync waits for nothing.** The first fsync gives up the lease ([save-path.md](save-path.md)).
After several, the release follows the close by itself, and a client that dies in that moment keeps
other writers of the file waiting until it is fenced.

**After a pause, ask before accepting.** If no heartbeat has been tried for 10 s, the process was
stopped, and changes wait for one. Otherwise a mount that was idle through a fence would accept a
write into a dead session, and then have to report it lost.

**A poll is built anew for each attempt.** Repeating it unchanged, as other calls are, would give a
new leader a list of open files up to 2 s old, and it could free an orphan that is open.

We planted nine bugs to test the tests. Four got through at first: that stale poll, no commit to
settle abandoned versions, a split between interleaved writes, and trusting an answer that has
overtaken our own commit. Each now fails a test.
