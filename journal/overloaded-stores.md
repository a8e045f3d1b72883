# When all the stores are overloaded

## The problem

We ran 4,000 mounts against 608 stores, 19 on each of 32 one-core machines, with TLS. Beside 700 small saves a second they saved frames of
10 to 30 MiB: 5 a second for 30 s, then 15 for 30 s, then 30 for 20 s. Those machines carry about 12. An overload should cost time while it lasts.
This one never ended. Five minutes after the last large frame was due, commits had all but stopped, and 601 stores did not answer.

Each machine was at 100%, took in 8 MB/s, and accepted 150 to 230 new connections a second. The timeline marked a store as down 13,890 times.

## The cause

A write that has no quorum after 0.4 s moves to another group. That is right if its own group has failed. But in an overload:

- The bytes are sent again after 0.4, 0.8, 1.6 and 3.2 s, and each time the earlier work is thrown away.
- Among 600 stores, the next group almost never shares a store with the last. Each move costs three TLS handshakes, and three more for the probe that comes first.
- A handshake that takes over 2 s fails the probe, so the write moves again.

Every client that had one unfinished write therefore dialled three stores every two seconds. That alone kept the stores at 100%.

## The options

| | Why not |
|---|---|
| A store accepts connections at a limited rate | The right rate depends on the machine. The clients would still time out and move, and still send their bytes again. |
| A limit on each client's dials | A healthy client needs 48 connections at once for one large frame. A limit that allows that is no limit for 4,000 clients. |
| More patience for all writes | A save would wait that long whenever two stores of its group are paused. |
| **A client tells an overload from a failure, by how many groups are slow** | In an overload, a write whose group has really failed waits 8 s. |

Only the last was built (`client/internal/stores/overload.go`). Once writes have been stuck in three groups, a client waits 8 s for each write, and keeps to the groups that it has
been using. It tries another after 1 s, and then at gaps that double up to 20 s. It forgets all this after 30 s without a stuck write. Among fewer than ten stores nothing changes.

| The same load, one run each | Before | After |
|---|---|---|
| New connections a second, for each machine, at the worst | 236 | 82 |
| Stores marked as down | 13,890 | 796 |
| Median save back under 100 ms | never | 30 s after the last large frame was due |
| The longest save | not recorded, since the clients never finished | 39 s |

The second run does not pass the checker either, and cannot: for 50 s it asks for up to two and a half times what the machines carry.

## Too many proxies

In that second run a job was launched next, and its first task took 116 s. With 32 stores on the same machines it had taken 25 s.
A job's 260 small files lie in about ten groups. Each of 608 [proxies](hot-data.md) fetched all of them, for six or seven clients. We did not trace the reads, but by that count a group has
19,000 fetches to answer at once, which is more than fits in the 0.5 s that a client gives its proxy. The clients then go to the group themselves.

All clients now choose their proxy for small reads from the same 64 stores, which are spread evenly over the failure domains. That is about the square root of 4,000, so that a group and a
proxy each have about 64 readers. Ranges of 256 KiB and more still go through all the stores, because large files need every link, and lie in many groups anyway.

The next run's first task took 26 s. It had no overload before it, so not all of that gain is the proxies'.

## The routine review

With 608 stores, the metas answered up to 8,000 more calls a second each, for ten seconds in every forty. Every store compared its 24 groups with all four shards, and all had
started together. The rest between reviews now grows with the number of stores, to ten minutes for 600, and the reviews are spread over a third of it.

## Wrong guesses

- That a client should stay away from proxies for longer after each failure, to save handshakes. It then reads from the groups, which is the greater load. Commit `5ba6b4e` had that, up to 30 s,
  and it probably made the 116 s worse.
