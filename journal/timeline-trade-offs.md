# Two questions about the timeline

All figures are from one 32-core virtual machine that ran nothing else, with three metas on loopback,
without TLS. Neither question was measured on separate machines.

## Should a confirmation wait until every shard has the newest snapshot?

R3 orders clients that talk through the file system. Those that talk outside it are not ordered: A
saves a frame on a shard that has applied snapshot S, tells B over a socket, and B saves on a shard
that has not. S holds B's file without A's. No promise is broken, as S was still being made.

Commit `23ffef1` holds each confirmation back until all shards have the newest snapshot. We ran it
beside a build without the wait, three times:

    realmfs bench --dir DIR --scenario churn --size 16K --rate 300 --duration 2500ms

| | Held back | Not held |
|---|---|---|
| p99 save with no snapshots, ms | 17.4, 16.0, 15.9 | 15.6, 15.9, 16.6 |
| p99 save with 30 a second, ms | 16.5, 15.4, 17.2 | 16.2, 16.9, 19.2 |
| p50 save with 30 a second, ms | 8.2, 8.2, 8.4 | 8.0, 7.9, 8.6 |

We had expected a visible cost, and found none: the shards apply an event at almost the same time.

**We still do not hold them back.** One snapshot while a shard has no leader would stop the writers
on the healthy shards until it has one, and today it delays only whoever asked for it. A finer rule
would stop only the writers in that realm, but a snapshot of a show spans every shard. Reads would
have to wait as well, for the order to be complete. This is reasoning; we did not measure the stall.

The order was later [made complete in another way](fixed/bug-snapshot-is-not-one-point-in-time.md), which holds nothing back.

## Should every mkdir pass through the timeline?

A mkdir is three commits in turn (prepare, decide, apply), and every shard applies the last. Making
an empty file is one, and shows the most that a mkdir inside one shard could reach.

    realmfs bench --metas HOST:PORT --clients 256 --workers 256 --scenario directories --duration 1s

| | Empty files | Directories |
|---|---|---|
| One client: p50, ms | 1.2, 1.4, 1.0 | 4.5, 4.6, 4.2 |
| 256 clients: a second | 31,184, 34,037, 36,293 | 8,588, 9,277, 9,387 |

So the ceiling is about 9,000 a second here (4,300 to 5,500 on a busy machine), and more shards
will not raise it. A farm makes a directory for each pass of a shot, which is hundreds of frames, so
its files reach their limit long before its directories do.

We thought that unpacking a source tree would pay for this, so we built the other side's fast path.
In commit `a4e84ed`, with `REALMFS_TRIAL_LOCAL_DIRS=1`, a shard makes a directory below the third level
in one commit of its own. **That is half of the design**: the timeline never hears of such a directory, so
it cannot be moved, removed or given a snapshot. The figures are thus the most that could be gained.
They are through one mount, one run each; the tree is Go's `go`, `net` and `crypto`.

| | Through the timeline | In the shard |
|---|--:|--:|
| 500 mkdirs in turn: p50, p99, ms | 4.7, 6.2 | 1.7, 2.4 |
| the same on a busy machine | 6.6, 14.8 | 2.0, 9.9 |
| `tar x` of 194 directories and 2,137 files, s | 10.0 | 8.5 |
| the same on a busy machine | 17.3 | 15.0 |

**We keep the timeline.** A mkdir would be three times as fast, but the job with the most of them gains a
seventh, and a save nothing. For that, shards would no longer all know the tree (R1). A rename, a link
from another shard, a snapshot, a quota and a rollback would each first have to publish a directory and
its ancestors, and survive a crash in between.

Nor did we find a safe way to drop one of the three commits. The prepare holds the name, the decision
orders it against snapshots, and only the third lets the shard answer a lookup.
