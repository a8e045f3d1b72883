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

**Fix** Time in line no longer counts against a call ([architecture.md](../docs/architecture.md#slow-links)). The transport tells a `wire.Line` when a call has last moved, and the limits of reads,
writes, pings and reads of a write's base count only silence. A `wire.Flow` bounds the bytes in flight by what the link has carried in 2 s, and rations hedges against stores that are not silent.
A server drops a queued reply whose call is cancelled, and gives a request 30 s for each 256 KiB, where it gave the whole as much. A member goes on asking a forwarder for bytes that are still on their way there.
Never hedging while bytes arrive was rejected: one store on a slow link would then delay every third read.
The original reproducer read its 48 MiB within 50 and 60 s in two runs, for 57 and 66 MiB sent. 24 readers at 100 Mbit/s take under 40 s, and 421 MiB for 384. A write of 48 MiB at 10 Mbit/s takes 49 s, and 58 MiB.

**Test** `TestReadsGoAtTheSpeedOfASlowLink` and `TestWritesGoAtTheSpeedOfASlowLink` in `client/slow_link_test.go`, on a simulated link. `TestOneStoreOnASlowLinkDelaysNeitherWritesNorReads` guards what must not change.
`internal/wire/transport/place_test.go` has the same signals on real sockets, and the dropped reply.

**Cost** No format changes. A flow starts without a bound, so its first few objects may still travel three times. A write whose quorum needs a store on a slow link waits for that store, where it moved after 400 ms.
A peer that falls silent in mid-transfer keeps a write or a ping for 400 ms at least, and up to 4 s after a long time in line. Each late call costs a `getsockopt` every 100 ms. A hostile caller can hold one request's memory for longer, within its budget.
A proxy's 5 s for a fetch, a member's 90 ms for a forwarder and the 5 s for a third copy stay fixed, since each falls back on a way that waits. Copies of a meta's disk keep their own limits, and were not tried on a slow link.

**Attack**
