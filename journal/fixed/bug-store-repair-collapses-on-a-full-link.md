# Repair over a slow link goes on sending at full speed, and keeps nothing

**State** Fixed.

**Kind** Hang (repair never ends); broken promise.

**Promise** P4's "three soon after" (R10), journal/repair-that-finishes.md, and docs/operations.md: to replace a failed disk, just start the store on the new one.

**Needs** One machine is refilled, and has less than about 20 Mbit/s for each of its disks. That is a link that has fallen back to 100 Mbit/s, a busy uplink, or by extrapolation 60 disks on 1 Gbit/s. No packet need be lost.

**Seen** Real processes, six disks behind 100 Mbit/s, 200 MiB to copy, which the link carries in 19 s. After some progress it stops: in 134 s the link carried 1,586 MiB and 75 were kept, none in the last 98 s. Two more runs kept 27 and 48.
With one disk behind the same link it takes 35 s. 36 disks behind 1 Gbit/s also finished, having been sent 2.4 times the data.

**Cause** Each fetch has a fixed 3 s (internal/store/repair.go:30 and 106), and asks a second peer after 100 ms. Each store runs 16 of them, however slow they are.
A reply that is queued is sent even if its caller has given up (internal/wire/transport/server.go:229). Once the queue is 3 s long, every reply comes too late, and the retries keep it that long. (Line numbers are those of 34e1abb.)

**Fix** As for [reads](bug-store-read-collapses-on-a-slow-link.md): a fetch and its pings count only silence, a store's downloads share one `wire.Flow`, and cancelled replies are dropped.
A peer that answers pings while its disk hangs is silent for the fetch, so it gets what it got before. The original reproducer now has three copies after 23 s, for 228 MiB sent.

**Test** `TestRepairGoesAtTheSpeedOfASlowLink` in `internal/store/slow_link_test.go`.

**Cost** On a slow link, the fetch of a write's base waits for room behind those of repair.

**Attack** A second reader reran the original reproducer: three copies after 19 s. Repair shared the fault by which a flow [did not learn from its last source](bug-store-read-collapses-on-a-slow-link.md), and shares its fix.
By reading, a peer that trickles and has the only copy shrinks the flow, so other fetches wait behind it. They still end. A proxy's fetch keeps its 5 s: behind a slow link it fails each time, and its readers turn to the group. That was not run.
