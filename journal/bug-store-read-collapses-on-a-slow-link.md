# A read over a slow link stops making progress, while the link runs at full speed

**State** Open.

**Kind** Hang, with no fault.

**Promise** docs/semantics.md lets calls wait only "while servers are down". `client/internal/stores`: "One slow, paused or dead store delays neither" writes nor reads.

**Needs** A mount whose link cannot carry its reads ahead, times three, in 10 s. That is one `cat` at 10 Mbit/s, as over a VPN or a crowded uplink, or 24 readers at 100 Mbit/s.

**Seen** Real processes. At 10 Mbit/s, `cat` of 48 MiB stops after 4 to 14 MiB. In one longer run it got nothing more in 140 s, while the link carried 167 MiB.
A file of only 16 MiB finished twice, in 52 and 77 s where 15 would do.
At 100 Mbit/s, 24 readers got 91 of 384 MiB in 230 s, out of 2,756 MiB sent. 12 readers finished, with three times the traffic. A write at 10 Mbit/s finished too, with six times.

**Cause** client/internal/stores/read.go:56 ends each round after a fixed 10 s, and by then has asked all three stores. The read is repeated at once, with its eight objects ahead.
The stores still send the replies that nobody waits for (internal/wire/transport/server.go:229), so the new ones queue behind them, and are late in their turn. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Time out only a connection on which nothing arrives, do not hedge while bytes are arriving, bound a client's bytes in flight, and drop queued replies whose call was cancelled.
A limit of 120 s made the reproducer pass, but only moves the cliff. store-repair-collapses-on-a-full-link is the same fault between stores.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/store-read-collapses-on-a-slow-link/run`. It is expected to fail.

**Known issue** Large reads stop making progress on a link of about 10 Mbit/s, or with many readers at 100. Use a faster link, or fewer readers.
