# Sending a frame while it is written

## The problem

[Forwarding](forwarding.md) made a save on loopback about 1 ms slower, and its p99 a tenth. We put time stamps on every request, call and
sync. On a busy machine, 2.7 ms passed between a frame's `fsync` and the start of the second store's disk write. That time went to checksums, a ping,
the hop to the forwarder, and the hop from there. Nothing was sent while the program wrote, since a frame of 1 MiB is one object and its header comes last.

## The options

**No ping.** That saves a round trip and neither hop. Every client would also meet a paused store once, for 90 ms.

**Three copies from the client when its link is fast.** At 10 Gbit/s two more copies already cost more than the hop, so this would help only on loopback.

**Passing bytes on inside one call, as they arrive.** A slow client would then hold a connection between two stores, which other clients' writes share.

**Staging the first half as a version of its own.** The second half cannot be synced before the first. That makes two syncs in a row, and twice the work for a spinning disk.

**Parts that wait in memory (chosen).** Once an object has 256 KiB, the client chooses its group and pings. From then on it sends each further 256 KiB through the
forwarder. The stores keep the parts in memory, and the write names them. So the ping and both hops overlap the program's writes, and each other.

- A part lives as long as the client's call. The client's budget therefore pays for it, and a client that dies leaves nothing behind.
- A part is only a head start. The write has the checksums of the finished object, and each store checks them after putting it together. If any part's call fails, the write goes the old way.
- The client finds what has changed since by comparing bytes, and keeps no second record of the writes. Pieces that share their memory compare at no cost.
  Comparing checksums would be wrong, because a patch that carries its own CRC can leave a block's CRC as it was.
- A file's first object used to wait 5 ms for its header, which was a guess about the caller. That timer is gone. The object now stays a preload until the next one is full.

## What it gained

These are means for a save by rename in the main job, in ms, on a quiet machine with 32 cores. Each is the median of three runs, taken in turn.
[The runs](results/saves-on-loopback.txt) are kept.

| | open | writes | fsync | rename | p50 of all saves | p99 |
|---|--:|--:|--:|--:|--:|--:|
| `d6cd3c2`, which sends three copies | 2.9 | 1.2 | 4.8 | 2.4 | 8.6 | 17.7 |
| `c8fbd94` without preloading | 3.0 | 1.3 | 6.5 | 3.6 | 11.0 | 20.3 |
| `c8fbd94` | 2.8 | 1.7 | 4.4 | 3.6 | 9.1 | 17.2 |

Preloading takes 2 ms off the `fsync` and adds 0.4 to the writes. With servers 2 ms away and a link of 1 Gbit/s, the p50 save fell from 44 to 37 ms, and the p99 from 96 to 80.

**The target, a p99 no worse than at `d6cd3c2`, is still missed.** That set was the best of four. Over all 15 pairs of runs, the medians are 20.8 ms against 18.3, and the means 20.3 against 19.5.
The bytes now reach the disks about as soon as they did. What remains is in the rename, which takes 1.2 ms longer.
The kernel [caches no name](no-names-in-the-kernel.md) any more, so the mount is asked for both paths, and the shard for both names.

## What it costs

A frame of 1 MiB takes 18 calls and the pings, where it took 5. Only a change's first two objects are preloaded, and a client has at most 16 preloads.
On the main job the stores use about 9.5 s of CPU in 14 s, against 5.7 at `d6cd3c2`, and forwarding alone had added about 40%. A forwarder is now chosen up to 3 s before it is last needed,
so it has longer in which to fail. That costs the save 90 ms, as before.

## Wrong guesses

- We thought that two processors were too few for a forwarder that sends two copies beside its own write. Four gave 0.1 to 0.3 ms at the median, within the noise, for a tenth more CPU.
- On one new virtual machine, nine of the 14 slowest saves had spent 4 ms copying their own bytes. The machine's memory was being touched for the first time. That passed after four seconds.

## A commit beside the stores' sync

It would save one commit, about 1.4 ms of 9. We worked out two forms, and built neither.

**Committing once two stores have the bytes in memory** survives the loss of one store, but not a power cut of all. The commit has then replaced confirmed contents with bytes that no disk has.

**A pending commit** is safe. The shard logs the commit and locks its inodes and names. The leader answers once that entry is durable and it has two receipts, and logs a second entry
that applies the commit, ahead of any later snapshot. But a new leader that finds a pending commit cannot know whether it was answered. It must ask the stores before
it takes the next snapshot into its log, so snapshots could wait for stores, which R1 forbids. Each save would also take one more entry.

## A burst into one directory

Sixteen programs that each save 2 MiB at once take 528 ms behind 1 Gbit/s with servers 2 ms away. The link needs 282, and CephFS takes 345. The kernel lets one create at a time into a directory.
The next create arrives a lookup later, and by then the last file's writes have returned. P2 makes it wait for their staging and their commit.
So the files go one by one, 31 ms each, and the link idles for 14 of those.

If each create entered the log before the last file's writes, two files would overlap and the link would be full. Holding a write back for a create that may come is
[a guess that we removed](beside-a-stream.md#three-guesses-that-went), and it fails for a program that writes sooner than the next lookup arrives. The cure is probably
a lookup that the mount can answer itself after its own create. Today a client's own change ends its lease on the directory.
