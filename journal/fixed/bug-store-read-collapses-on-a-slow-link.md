# A read over a slow link stops making progress, while the link runs at full speed

**State** Fixed.

**Kind** Hang, with no fault.

**Promise** docs/semantics.md lets calls wait only "while servers are down". `client/internal/stores`: "One slow, paused or dead store delays neither" writes nor reads.

**Needs** A mount whose link cannot carry its reads ahead, times three, in 10 s. That is one `cat` at 10 Mbit/s, as over a VPN or a crowded uplink, or 24 readers at 100 Mbit/s.

**Seen** Real processes. At 10 Mbit/s, `cat` of 48 MiB stops after 4 to 14 MiB. In one longer run it got nothing more in 140 s, while the link carried 167 MiB.
A file of only 16 MiB finished twice, in 52 and 77 s where 15 would do.
At 100 Mbit/s, 24 readers got 91 of 384 MiB in 230 s, out of 2,756 MiB sent. 12 readers finished, with three times the traffic. A write at 10 Mbit/s finished too, with six times.

**Cause** client/internal/stores/read.go:56 ends each round after a fixed 10 s, and by then has asked all three stores. The read is repeated at once, with its eight objects ahead.
The stores still send the replies that nobody waits for (internal/wire/transport/server.go:229), so the new ones queue behind them, and are late in their turn. (Line numbers are those of 34e1abb.)

**Fix** Time in line no longer counts against a call ([architecture.md](../../docs/architecture.md#slow-links)). The transport tells a `wire.Line` when a call has last moved, and the limits of reads,
writes, pings and reads of a write's base count only silence. A `wire.Flow` bounds the bytes in flight by what the link has carried in 2 s, and rations hedges against stores that are not silent.
A server drops a queued reply whose call is cancelled, and gives a request 30 s for each 256 KiB, where it gave the whole as much. A member goes on asking a forwarder for bytes that are still on their way there.
Never hedging while bytes arrive was rejected: one store on a slow link would then delay every third read.
The original reproducer read its 48 MiB within 50 and 60 s in two runs, for 57 and 66 MiB sent. 24 readers at 100 Mbit/s take under 40 s, and 421 MiB for 384. A write of 48 MiB at 10 Mbit/s takes 49 s, and 58 MiB.

**Test** `TestReadsGoAtTheSpeedOfASlowLink` and `TestWritesGoAtTheSpeedOfASlowLink` in `client/slow_link_test.go`, on a simulated link. `TestOneStoreOnASlowLinkDelaysNeitherWritesNorReads` guards what must not change.
`internal/wire/transport/place_test.go` has the same signals on real sockets, and the dropped reply.

**Cost** No format changes. A flow starts without a bound, so its first few objects may still travel three times. A write whose whole group is slow or away waits for it, where it moved after 400 ms.
A peer that falls silent in mid-transfer keeps a write or a ping for 400 ms at least, and up to 4 s after a long time in line. Each late call costs a `getsockopt` every 100 ms. A hostile caller can hold one request's memory for longer, within its budget.
A proxy's 5 s for a fetch, a member's 90 ms for a forwarder and the 5 s for a third copy stay fixed, since each falls back on a way that waits.

**Attack** A second reader found four faults, all now fixed, each with a test that fails without its fix.
- The fix made [a write wait without limit for a slow store](bug-write-waits-for-a-trickling-store.md) that it could have left.
- A flow did not learn from a read that its last source answered, since nobody had looked at that call's line. It took the link for fast, and went on hedging. Behind a real link of 1 Mbit/s, `cat` had 14 of 16 MiB after 240 s.
  Now the transfer's own line is read, and a flow that knows its link to be slow waits up to 4 s before it calls a store silent. The same `cat` takes 172 s and 19 MiB (`TestAFlowLearnsFromTheLastPeerAskedAndThenHedgesLater`).
  The cost is that wait, if a store dies then, until one large read has been quick.
- [Copies of a meta's data](bug-meta-copy-collapses-on-a-slow-link.md) never ended on a slow link. That is older than the fix, as is [the fence of a mount that is still sending](bug-recall-fences-a-mount-on-a-slow-link.md).

Both tests of throughput now have a case at 128 KiB/s, within the same bound. At 32 KiB/s the simulated reads and writes were still going when the test's five minutes ended, and their waste was not measured.
These are slow, but do not collapse:
- A real write of 24 MiB at 1 Mbit/s took 353 s and 40 MiB. Its first objects travel three times, and the rest once.
- With a queue of 1 s on that link, TCP gives some connections up. Objects kept arriving, but one was so late that `cat` got nothing for 60 s, and that run was stopped there.
- Twenty simulated readers of one hot file, each at 256 KiB/s, took 1.4 to 2.3 times their links' time. The wait for a proxy is fixed, so what the proxy has begun to send is wasted.

Pausing a store or a meta under real mounts cost no more than at 719a76f: at worst 126 ms against 176, and 1.17 s against 1.15, in five and six pauses each.
By reading, a flow cannot deadlock: a write reads its base before it takes room. A late reply to a later call that has been given up counts as a move, but only until any later call is answered in time.
A limit of silence showed as "context canceled" in errors, and now says "deadline exceeded" again. Random loss was tried only in one fault of a mixed run.
