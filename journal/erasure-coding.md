# Erasure coding

## The problem

Three copies made the sizing guide ask for 6 PB of disk to hold 1.5 PB. Saves must keep their three copies, so only cold data can be coded. The aims were 1.35 stored bytes for each
on 14 stores, 1.45 after half of the files are deleted, 1.7 on six stores, and one call to read a MiB.

## Three layouts

| | Cut | Hashed | **Chosen** |
|---|---|---|---|
| A piece is | a tenth of a version | a whole version | a whole version |
| Its column follows from | its name | its name | the shard's choice |
| After deletions | nothing to do | survivors stay, and get new parity | survivors move to new stripes |
| Calls for a MiB; entries in the stores' indexes | 10; 13 | 1; 1.3 | 1; 1.3 |
| A disk of 8 ms and 200 MB/s gives | 12 MB/s | 77 MB/s | 77 MB/s |

The plan was *hashed*, since a reader then needs to be told nothing. We compared the three in a model of one shard at 10+3, which is `tools/erasuremodel` in 1df68414. By count it has 45% sidecars of up to 64 kB,
42% frames of 1 to 40 MB, 12% textures and scenes of up to 200 MB, and 1% caches of up to 2 GB. Half of the files are deleted in 50 steps, and the emptiest stripes are coded again above 4% of dead bytes.
Each cell has the stored bytes at first and at the end, and then the bytes read and written for each deleted byte. *Cut* stores 1.30 throughout, and moves nothing.

| Shard | Deleted | Hashed | Chosen |
|---|---|---|---|
| 0.25 GB, files of up to 4 MB, 26 sets | singly | 1.77, 2.14; 2.4, 2.0 | 1.31, 1.51; 2.3, 3.3 |
| 10 GB, 26 sets | singly | 1.31, 1.49; 3.1, 1.2 | 1.30, 1.36; 0.09, 0.13 |
| 500 GB, 26 sets | singly | 1.30, 1.36; 4.5, 1.4 | 1.30, 1.35; 0.08, 0.10 |
| 500 GB, 26 sets | in runs of 50 | 1.30, 1.36; 4.0, 1.2 | 1.30, 1.34; 0, 0 |
| 500 GB, 1,100 sets | singly | 1.31, 1.54; 4.1, 1.6 | 1.30, 1.35; 0.08, 0.10 |
| 50 GB, files of up to 1 MiB | singly | 1.32, 1.46; 4.5, 1.6 | 1.30, 1.35; 4.8, 6.3 |
| The same, above 8% of dead bytes | singly | 1.32, 1.52; 2.9, 1.1 | 1.30, 1.41; 3.0, 3.9 |

A hash scatters a file over many stripes, so each deletion leaves holes in all of them. A shard that chooses puts neighbours together, and they die together. It also fills its stripes from one pool, not one for each set.
*Chosen* loses where files of one object die singly: it writes four times as much. *Cut* is best on SSDs, and six times slower on the disks that cold data lives on.
The model merges no short stripes, which overstates the last ratio of both in small pools. The product does merge them, and allows 6% of dead bytes.

*Chosen* is also simpler. Stripes share no piece, so there is no count of dead pieces, no open stripe, and no order in which old and new must end. Pieces are staged and sealed as a save is staged and committed.
And any data can move to a wider code later, where a hash ties a group to its set for good.

## What choosing costs: labels

| How a reader finds the column | Why, or why not |
|---|---|
| Ask the shard | A second call for each small file |
| The shard looks it up for each object of a map | A read of its disk for each MiB, while commits wait |
| **The object record repeats it** | Chosen. The seal rewrites the record in place, and a later pass does those of clones. |

A label can be old, so any store serves a version through its stripe, and the client then fetches its map again. Diffs compare versions without their labels.

## Finding cold data

| Option | Why, or why not |
|---|---|
| A time in each version's count | Those keys are in the order of groups, and not of files. Every commit would store more. |
| A queue that commits add to | It needs a scan all the same, for old data and for clones' labels. |
| **The leader scans the object records** | Chosen. Saves do nothing new. It takes at most a thirtieth of a core for each shard, and nothing while the shard is idle. |

We had meant to leave versions under 64 KiB in three copies. But then the tail of a file would survive only two failures, where its body survives three. Among 14 stores, 31% of all triples are a replica group.
So everything is coded, even one last version with three pieces of parity.

## When the shards go back

A lost seal leaves a shard that expects copies which are gone. Waiting an hour before each seal would help only against short losses. So a data piece's name tells its version, and a store
that is told that no stripe names a piece is also told where the bytes are expected. It puts them there before it lets go. Abandoned stripes take the same path, so it is in daily use.

Backups do not rely on that, since it leaves one copy for a while. A seal passes the copies to the backups that know them. Counting backups as names of pieces would not do:
a piece could then outlive its stripe's record, and nobody could rebuild it. So a dead stripe keeps its record while a backup has it.

## Figures

`scripts/measure-erasure` at 345ac62b, with FRAMES=400: 14 stores on one quiet machine of 32 cores, 3.2 GB of cold frames, and 70 saves a second for 10 s. A p99 therefore rests on seven saves.
Our limit of 140 s cut all three runs short, so the last rows have gaps.

| | Run 1 | Run 2 | Run 3 | Aim |
|---|--:|--:|--:|---|
| Stored bytes for each | 1.302 | 1.302 | 1.302 | 1.35 |
| A cold read of copies, and of pieces, in MB/s | 136, 232 | 277, 255 | 242, 284 | 0.9 times |
| The same with one store dead | 163 | 242 | 245 | |
| p99 of a save alone, in ms | 53 | 38 | 38 | |
| While coding | 102 | 48 | 57 | 1.2 times: **missed** |
| While a wiped store is repaired | | 41 | 39 | 1.2 times |
| After half of the files are deleted | | 46 | | 1.2 times: just missed |

The repair and the recoding were over before those 10 s were, so their rows flatter. [Nearly full stores](large-stores.md#deleting-on-nearly-full-stores) were measured only with copies.
Coding ran at 200 to 300 MB/s, several times the rate of the saves, with a rest of 11 times a stripe's work while clients write.
A rest of 60 times (ff2c2d92, reverted) did not help. With 200 frames the p99 went from 46 to 160, from 36 to 73, and from 32 to 484 ms, the last on a disturbed host. So our guess that the pace was the cause is unproven.

On a busy machine, 150 files of up to 4 MB took 1.34 bytes for each, and 1.38 after half were deleted. 18,000 files of up to 20 kB took 1.301, and were coded in 25 s.

## Why coding slowed saves

We suspected the freeing of the copies. 5d598747 has switches that stop all compaction and removal of segments, and that move pieces one at a time, and its `x.sh` tries them.
It ran twice on a quiet machine: 14 stores on one disk, and 8 s of 70 saves a second for each row, so a p99 rests on six saves.

| | p99 of a save, in ms | Over that alone | MB coded |
|---|---|---|---|
| Alone | 38, 33 | | |
| Coding | 63, 51 | 1.63, 1.51 | 1,340, 1,700 |
| Coding, and nothing is freed | 65, 52 | 1.70, 1.55 | 1,020, 1,540 |
| **One piece at a time** | 49, 33 | 1.27, 1.00 | 320, 600 |
| The same, and nothing is freed | 52, 35 | 1.35, 1.06 | 380, 730 |

Freeing costs the saves nothing, though it doubles what coding writes. The cause is coding's own traffic: eight workers each sent 13 MiB at once, and a save that met such a burst queued behind it.
A longer rest makes bursts rarer but no shorter. One piece at a time is also a third as fast, and this run does not tell those two effects apart.

Pieces now move one at a time while clients write, and the rest was doubled to 23 times. In the first run of `scripts/measure-erasure` at 4b40f730, the machine's processors waited 914 s for their host.
Its first pair was 38 and 55 ms (1.47), and the others 3,595 and 8,036, and 1,599 and 1,526. Its repair (787 ms) and its deletions (520 ms) say nothing either. It stored 1.302 bytes for each, and 1.374 after half were deleted.

Three more runs were made at d2720945, with FRAMES=250 and SECS=6, so a p99 rests on four saves. Only the third had an undisturbed host, and the first was cut short.

| p99 of a save, in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Alone | 109, 68, 34 | 56, 78, 61 | 37, 31, 33 |
| While coding | 216, 38, 42 | 57, 73, 163 | 40, 36, 46 |
| While repairing; while deleting half | 47; 49 | 124; 64 | 35; 41 |
| A cold read of copies, and of pieces, in MB/s | 124, 168 | 218, 216 | 270, 266 |
| Stored bytes for each, and after the deletions | 1.303 | 1.303, 1.360 | 1.303, 1.368 |

In the third, coding costs 1.07, 1.16 and 1.39 times, repair 1.06 and deleting 1.23. That is about the aim, with too few saves to say on which side.

Not tried: reusing the encoder's buffers, of which it allocates about 30 MiB for each stripe.

## What went wrong

- The planner chose a column's new store without regard to the rest of its set. A drain then never ended, which a test showed.
- Each column of a set waited for another to be replaced first, because each listed the set in its own order.
- With too many stores gone, every retry of every reader and of repair read all that was left of its stripe. One test took 12 s of CPU. A store now probes a set that has lately failed, and a reader rests for a second: 1.8 s.
- A late "keep" for a copy made a store fetch it back from the stripe. Repair now asks the shard first.
- `coding_backlog` was 0 for a moment after the snapshots that shared a version's blocks had gone.

## A second reading

Somebody who had written none of it read it all. The way from copies to a sealed stripe held. Five faults lay around it, and the first four each have a test in `sim/coding_recovery_test.go` that failed before.

| Fault | Now |
|---|---|
| After a recovery that forgot stripes, `accept-recovery` returned while data had one copy, and `fsck` called all of it lost. Wiping two stores then lost 6 of 30 files. | Stores count the pieces that they had when they joined and have yet to settle. Both commands wait for that, `status` tells, and such a store cannot be removed. |
| A spare piece went as soon as one successor had its bytes, even if that one's stripe had no parity left. | It stays until the successor's stripe lacks nothing at any store that is up, and can spare a piece. |
| The survivors of a stripe with too few pieces kept one copy until an operator gave up the rest. | A store that cannot rebuild a piece tells the shard, which moves the survivors at once, also during a recovery. |
| With two of 14 stores dead for good, neither could be removed, and so no narrower code chosen. | Draining a store that is down is not refused for the code's sake. |
| Forgotten stripes were given up only between passes, which on a large shard are hours apart. | The coder attends to that twice a second, and between the pages of a scan. |

`TestCodingAndDeletingMakeRoomOnAFullCluster` failed in 3 of 13 runs. Dead bytes were freed only while the map showed every group as full, and a little compaction after an ENOSPC ended that.
A cluster now also counts as full for ten minutes after a write has found no room. The test is unchanged.

A version that moves to a new stripe is now also held against its old stripe's checksum. Before, only its piece's own checksums counted.

Accepting a recovery comes before the wait, not after it. On a full cluster, the room for the copies may have to come from what accepting frees.

Two things were judged and left. Labels are rewritten in place, but no reader can get other bytes by one: a piece's name has the version's session, number, group and 64 bits of its digest, whatever the label says.
And those 64 bits are all that a name has without TLS. With TLS the digest is a MAC, so a collision takes 2^32 writes to a store, and would only confuse two versions that the same session wrote under one number.

Parity that described its own stripe would survive a forgotten seal together with a lost store. A piece has no room for that, so it would take three more writes and index entries for each stripe, and 4% more room for files of 4 kB. Backups cover the case at no cost, so it was not built.

## Can the tests fail?

Nine mistakes are planted in `internal/lab/sim/testdata/coding-*.patch`, and each fails its test. Three were missed at first: the spare pieces and the trash had repaired the damage.

## What is left

- Pieces share segments with new data, so compaction may copy them more than once.
- Tiny versions are not packed. Each stripe costs 13 writes, however small it is.
- Nothing turns stripes back into copies.
- A rebuild used whole pieces, so four pieces that were damaged in different blocks were a loss, until [that was fixed](fixed/bug-stripe-lost-to-scattered-bad-blocks.md).
