# The way of a save's bytes

Figures are from six cores of a noisy virtual machine with one disk, unless they say otherwise.

## A small frame needs no forwarder

A frame of 256 KiB to 1 MiB left at its close, after a ping, by way of a [forwarder](forwarding.md). That threshold suits 1 Gbit/s. The client now keeps the speeds of its last 16 large writes, up to the first confirmation.
If one of them shows that the link takes all its large writes under way in 2 ms, a frame of one object that somebody waits for goes to all three stores. That saves three pings, two calls and a hop, and no single store can delay it.

On a quiet machine, the stores' CPU for 60 saves of 1 MiB fell from 0.38, 0.40 and 0.32 s to 0.25, 0.21 and 0.20. For a stream of 400 MiB it fell only from 2.2 to 2.0 s (`c4729c40` and `c2cb7c29`).

| Option | Why not |
|---|---|
| Ping while the frame is being written | It hides the ping alone, and must choose the group before the write. |
| Send the bytes into the stores' memory as they are written | It could hide the transfer, about 0.2 ms for 400 KB. But each piece wakes a thread in every store, which is what costs most here, and stores would hold memory for writes that may never come. Whole objects leave early as it is. |

## A lone stream's window

The window shrank to 3 MiB wherever staging took over 8 ms, as with spinning disks or a long round trip. That rule now applies only for a second after somebody has had to wait behind the window.
Otherwise a job may take 100 ms more than the fastest. With 20 ms for each staging, the window is now 32 MiB. A fixed window of 32 MiB would be simpler, but on a link of 10 Mbit/s the first save would wait 27 s for it.

## A much patched object

Every 64th patch or so writes its object out whole, and read the pieces first, one seek at a time. The store now reads them four patches earlier, in the background. 900 patches of 4 KiB with fsync, two runs in turn:
the p99.5 fell from 24 and 31 ms to 12 and 16, with a p50 of about 4.

The rewrite itself stays in that patch. One in the background would lose the race against a client that patches without a pause, since each new version shares the old pieces again.

## The stores' CPU for a stream

It is 5.6 to 5.9 s a GiB, and the profile is flat: sending to the two peers 22%, receiving 13%, the disk's calls 11%, Go's scheduler and monitor 17%, copies 7%, CRCs 6%. Tried alone, two runs each, and not kept:

| | s a GiB | Why not |
|---|---|---|
| Reno in place of this machine's BBR | 5.1, 5.3 | That is the operator's choice, and it matters more on a real network. |
| `SO_RCVLOWAT` while a large frame arrives | 5.5, 5.5 | It is barely outside the noise, and hides the progress of a slow link. |
| One Go processor (one run) | 5.3 | The stream was 14% slower. |
| `GOGC=400` (one run) | 5.9 | No gain. |

Lending the forwarder's buffer to its two replies would save 5% at most. It was [built later](large-frames.md#what-was-kept).

## ENOSPC

With no fault, a write to a full cluster was refused after 0.08 to 0.21 s. It took 10 s more while a store had staged versions that nobody would commit, as after the kill of a mount.
A store waits for such a commit (`stagedSettleIn`) because it may overwrite or truncate a file.

| Option | |
|---|---|
| Wait for 1 s only | A live client may take 3 s to commit, so the answer could be wrong |
| Count the 10 s from each version's own write | That helps only once the kill is 10 s old |
| The store watches the writer's connection | A store that has restarted knows no connection, and a session may have several |
| **The store names the writers to the shards, which it asks anyway** | Chosen. A writer always polls its shard, and the kernel ends that poll when the process dies |

A shard counts on a writer unless its poll has been broken for 0.5 s, or it has not found a new leader within 5 s (`shard/releasing.go`).
In the simulation, five runs each, the refused save took 10.04 to 10.07 s before and takes 0.46 to 0.60 s now. If the metas were killed too, it takes 0.22 to 0.33 s.
With real processes, and a mount that was killed just after it had staged 1 MiB, it took 10.07, 1.68 and 10.04 s before, and 0.32, 0.12 and 0.37 s after.

Two waits remain. A paused mount, or one whose machine has lost power, closes nothing and still costs the 10 s, since it may yet commit.
And room that a dead mount had reserved is on its way: a write waits for the fence, and then succeeds.

## A write has no callbacks

The client called back into the mount from inside a write's admission, in four ways. `PendingWrite.Try` now returns at those points, and `internal/mount/delivery.go` takes the steps. An interface with four methods would have been a smaller change, but still callbacks.

## Beside a store that fails

At `24352abf` on a quiet machine with 32 cores, 700 saves a second and phases of 4 s. Each figure is a p99 save over that before, and the target is 1.5. `store-wiped` was not run.

| | Control | During | After its return |
|---|---|---|---|
| `store-killed` | 0.95, 1.10, 1.19 | 1.01, 1.24, 0.75 | **1.71**, 1.04, 1.00 |
| `store-paused` | 0.95, 0.60, 1.02 | 1.18, 0.29, 0.85 | 1.12, 0.40, 0.92 |

Two runs have a control that is off by more than a tenth, and show nothing. The cause of the 1.71 was not traced.

A later measurement had phases of 2 s. `store-paused` gave 0.94, 1.06 and 0.96 during the pause, and 0.93, 1.03 and 0.99 after it, with controls of 1.03, 0.99 and 1.04.
`store-wiped --count 4000` gave 0.93 while the store was dead and 0.91 during its repair, with a control of 0.92. That is one run: the limit on the whole batch's time cut two others short.
