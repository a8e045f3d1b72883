# The path of a Raft commit

A save commits twice (create, close), so this path is in its p99 twice.

- **One log for all groups.** While the disk syncs one write, the next gathers every group's
  entries. A log for each group would sync once per group. The log is a Pebble; segment files of
  our own would sync a little faster (see [metadata-speed.md](metadata-speed.md)).
- **The leader's disk is only one of three.** etcd raft, with asynchronous writes, applies an
  entry only when the local disk has it, so a slow sync at the leader delays the answer although
  two followers have committed. We tell Raft at once that an entry is stored, keep it in memory,
  and hold back only the votes and acknowledgements. In simulation, with 3 s for each sync at
  the leader, a commit and a barrier together stay under 5 ms. The state can then be ahead of
  the log after a crash; the log restarts from the state, as it does after a state transfer.
- **The state has no write-ahead log.** The Raft log is one already. It is truncated only after
  a flush of the state, when some group has twice the 4 MiB that it keeps for stragglers. A
  leader keeps up to 1 GiB for a live follower, or a long state transfer could never catch up.
- **Batches do not wait for each other.** They go one way (at first they were calls). They are
  numbered, and one that overtakes another waits up to 10 ms for it.
- **Routine answers wait for company.** A reply to a plain heartbeat, or a repeated
  acknowledgement, goes with the next batch or tick instead of costing a call.
- **Ticks are 100 ms, and a follower waits 5 to 9 of them.** A process that is held up loses its
  ticks instead of catching up on them. The timer stands still while a vote is being synced, and
  slows down after each election that came to nothing; without that, two members whose syncs
  take 1 and 2 s never elected a leader.

## Figures

`go test -bench . ./internal/meta/replica`: three members in one process, gRPC on loopback without
TLS, one shared disk, 6 groups, commands of 256 bytes, on a shared 32-core machine. One run, so
take them as rough.

| Callers | Propose: a second | p50 | p99 | Barrier: a second | p50 | p99 |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1,100 | 0.89 ms | 2.0 ms | 3,800 | 0.25 ms | 0.5 ms |
| 16 | 10,700 | 1.3 ms | 4.3 ms | 29,000 | 0.44 ms | 2.9 ms |
| 256 | 43,000 | 3.9 ms | 35 ms | 104,000 | 2.0 ms | 7.3 ms |

What an idle meta node costs is in [growing-the-metadata.md](growing-the-metadata.md).
