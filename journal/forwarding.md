# A frame leaves its client once

## The problem

A render node has one link, and the client sent all three copies itself. Loopback hides that. Behind a cap of
1 Gbit/s, one stream reached 41 MB/s, where CephFS reached 110. `scripts/capped-link` now measures this.

[An earlier forwarder](write-trade-offs.md) (`80e01aa`) had lost for two reasons. It added a third to the p99
of a save, and a paused store stalled a third of its groups' writes until they timed out.

## The design

The client sends the bytes to one member of the group, the forwarder, and the request alone to the other two.
These ask the forwarder for the bytes. Their calls are already waiting when the object arrives, so it is passed on at
once, beside the forwarder's own write. A member that asks late is served from the forwarder's disk.

**The other members pull.** If the forwarder pushed, as in `80e01aa`, it would write at its peers with a store's rights. It would
have to pass on who the client is, be trusted to bill it, and collect receipts. With pulling, each store has a call from the client
itself. Passes, permits, fences, budgets, digests, incarnations and the client's count of two answers are the code that was there.
A client names only a store's number, and a store accepts only a fellow member's. When the client gives up, all the work ends.

**The unit is the object.** An object takes 8 ms to leave a client at 1 Gbit/s, and several are in flight, so the stores pass one on
while the next arrives. Only a frame's last object pays for the hop. Smaller pieces could save at most that one transfer between
two stores, 1 ms at 10 Gbit/s, and would need a streaming transport and its simulation. We did not build that.

**The forwarder serves both others.** In a line of three, a paused store in the middle would stop the quorum. Here only the forwarder can.

## A forwarder that fails

| What goes wrong | Who notices | Cost |
|---|---|---|
| A store is already paused or dead | The client takes a store that has answered promptly in the last 25 ms, or the first to answer a ping. | Nothing but the ping's round trip |
| It dies with the write in flight | Its connections fail. | A round trip, and the copies |
| It is paused then, or cut off from its group | It must answer its peers every 25 ms, even if it has nothing yet. They give up after 90 ms. | Up to 90 ms, once |
| It is cut off from the client | The client sends a ping behind the bytes, and gives up if that goes unanswered. | 50 ms, plus four usual writes, once |
| It is slow | The write, or a ping, takes 20 ms more than two usual writes. | That write. The member that has been late most often of late does not forward. |

After any failure the client sends the same version to the other members itself. If no store can reach another, all three
members are soon barred as forwarders, and the client sends three copies as it used to.

A plain timer at the client would not do. On a full link every write is late, and sending two more copies makes that worse.
The peers' polls do not cross the client's link, and the ping is answered as soon as the bytes are through.

**What is lost.** A large write that is in flight when its forwarder stalls now waits, as the table says, where two of three answers
used to hide the stall completely. The threshold was 128 KiB at first. `TestASaveWaitsForNoThirdCopy`, whose frames have 256 KiB and whose
store turns slow without warning, then failed with one save of 101 ms. No choice of a single store can avoid that. At 256 KiB two more copies take
4 ms on 1 Gbit/s, about what a ping and a hop do, so writes up to that size still go to all three. So do writes with several extents, and
patches to a version that is still on its way.

## What it costs

[past-measurements.md](past-measurements.md#from-a-client-with-one-link) has the gains on a capped link. These are the costs on loopback,
where there is nothing to gain: three runs each, in turn, on a quiet machine with 32 cores and 8 mounts.

| | Three copies from the client (`197ca94`) | Forwarded (`1ffb6ae`) |
|---|---|---|
| Main job, 10 s: p50 save, ms | 11.7, 9.8, 9.2 | 10.1, 11.8, 10.4 |
| p99 save, ms | 28.7, 18.6, 15.7 | 18.5, 19.0, 17.4 |
| the stores' CPU, s | 4.7, 4.0, 3.7 | 5.5, 6.0, 5.5 |
| 64 KiB files in 2 s, which are not forwarded | 6,149, 5,627, 5,433 | 6,110, 5,445, 6,080 |
| Large frames, saturated: p50 save, ms | 482, 582, 615 | 548, 739, 672 |
| the stores' CPU, s | 6.7, 5.3, 6.0 | 10.6, 10.8, 9.6 |
| the mounts' CPU, s | 9.0, 6.8, 7.3 | 5.3, 5.7, 5.1 |
| p99 with a store paused, over p99 before (1 MiB, 120 a second) | 0.98, 0.93, 0.89 | 1.07, 0.98, 0.90 |
| the same with a store that runs 10 ms in every 100 | 1.04, 0.85, 0.85 | **1.15, 3.88, 2.53** |

The work of sending two copies has moved from the mounts to the stores, which spend about 40% more on the main job and 75% more on large frames.
A saturated machine saves large frames about 15% more slowly.

**A wrong guess.** We took any recent answer as a sign of health. But a store that runs in fits gives all its answers just before it stops
again, so it was often the only member that had just answered, and was chosen. That is the last row. Since `dc99c2c` only an answer that
was part of a quorum, or the first to a ping, counts for a store, and one that comes 20 ms after the quorum counts against it.

That left out the store that was late last. On a busy machine others are late too, and they displaced the slow one: the ratios were 1.72, 1.08 and 1.43,
with longest saves of 134, 139 and 99 ms. Lateness now adds up, and the same runs gave 1.39, 0.62 and 1.35, with 71, 33 and 51 ms.
Both sets are from a machine that was busy with other work, and their controls range from 0.53 to 1.24.

On a quiet machine, `c647eaf` gave 0.92, 1.12 and 1.10 with that slow store, and 0.96, 0.87 and 1.00 with a store killed. No save took over 81 ms.
Those runs also show the price of the hop on loopback. In the twelve phases before any fault, the median of the p50 saves was 11.8 ms, against 10.5 at `197ca94`.

## Why the commit does not run beside the stores' sync

A commit is what makes data visible, to readers and to snapshots, and it carries two receipts. A commit that was applied before
the syncs could show data that a power cut then takes away. To be safe it would have to stay hidden until a second entry in the
shard's log confirmed it, and that entry would follow the syncs just as the commit does now. Nothing would be gained, so we did not build it.
Full objects were already sent while the program is still writing.
