# Two questions about the timeline

All figures are from one busy 32-core machine (load average 30 to 45), with three metas on loopback,
without TLS. Neither question was measured on separate machines.

## Should a confirmation wait until every shard has the newest snapshot?

R3 orders clients that talk through the file system. Those that talk outside it are not ordered: A
saves a frame on a shard that has applied snapshot S, tells B over a socket, and B saves on a shard
that has not. S holds B's file without A's. No promise is broken, as S was still being made.

Commit `23ffef1` holds each confirmation back until all shards have the newest snapshot. We ran it
beside a build without the wait, three times:

    realmfs bench --dir DIR --scenario churn --size 16K --rate 300 --duration 3s

| With 30 snapshots a second | Held back | Not held |
|---|---|---|
| p50 save, ms | 9.0, 13.7, 8.0 | 9.3, 12.7, 8.2 |
| p99 save, ms | 45, 48, 25 | 56, 44, 24 |

We had expected a visible cost, and found none: the shards apply an event at almost the same time.

**We still do not hold them back.** One snapshot while a shard has no leader would stop the writers
on the healthy shards until it has one, and today it delays only whoever asked for it. A finer rule
would stop only the writers in that realm, but a snapshot of a show spans every shard. Reads would
have to wait as well, for the order to be complete. This is reasoning; we did not measure the stall.

## Should every mkdir pass through the timeline?

A mkdir is three commits in turn (prepare, decide, apply), and every shard applies the last. Making
an empty file is one, and shows the most that a mkdir inside one shard could reach.

    realmfs bench --metas HOST:PORT --clients 256 --workers 256 --scenario directories --duration 2s

| | Empty files | Directories |
|---|---|---|
| One client: p50, ms | 1.3, 1.2, 1.3 | 4.6, 4.4, 4.7 |
| 256 clients: a second | 20,221, 17,732, 15,427 | 5,521, 4,348, 4,701 |

So the ceiling is about 4,500 a second here, and more shards will not raise it. A farm makes a
directory for each pass of a shot, which is hundreds of frames, so its files reach their limit long
before its directories do. **We keep the timeline**, and did not build the other side: shards would no
longer all know the tree (R1), and a rename or a snapshot would first have to publish a directory.
Unpacking a source tree from one client is what pays for that.
