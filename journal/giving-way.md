# How background work gives way

Two ratios were [still missed](background-work.md#what-was-still-missed): the p99 of a save during trimming, and during
repair. Every run here had a virtual machine with 8 cores to itself, for a whole cluster with 8 mounts. A figure is the p99 over
that of the run's first phase. [past-measurements.md](past-measurements.md#against-ourselves) has the final ones.

## What the saves wait for

Not a lock: the median rose with the p99, and a trim command holds its shard for about 0.4 ms. Background work takes
a share of the same CPUs and disk, on three metas and six stores at once. We meant to yield to each request. But a shard
first hears of a save at its commit, when most of it is over, and at 70 saves a second one is nearly always under way or
about to be. So we did not build that. The rule is coarser: work flat out if no client has written for 250 ms, and else take a small share.

## Trimming

With 200,000 clones (`trim --count 450`), all on one shard:

| Rest, in times the work | p99 | Control | Clones a second |
|---|---|---|--:|
| 1, as it was | 1.48, 1.69, 1.52 | 1.17, 0.94, 1.23 | 3,500–5,600 |
| 1, and the stores rest between drops | 1.92, 1.23, 2.28, 1.36 | 1.26, 0.86, 1.33, 1.02 | 3,500–6,100 |
| 4, the same | 1.05, 1.09, 1.65, 0.98 | 1.00, 0.92, 1.36, 0.99 | 2,000–2,750 |
| 8, the same | 1.11, 1.09, 0.90, 1.00 | 1.31, 0.97, 0.98, 1.04 | 1,250–1,700 |
| 4, later: stores do not rest | 1.48, 1.94, 2.16, 1.38, 1.56, 1.58 | 1.28, 1.47, 1.28, 1.03, 1.33, 1.17 | 1,700–2,900 |
| 4, the same six machines: they do | 1.47, 1.32, 1.29, 1.48, 1.56, 1.38 | 1.33, 1.15, 1.19, 1.38, 1.36, 1.13 | 1,800–3,200 |
| **6, and compaction as below** | 1.07, 1.15 | 1.06, 1.06 | 1,700–1,900 |

- **A slow pace must not fall behind.** Each command now deals with at least three records for each old version that
  the shard has made since the last, up to 512, and does not rest if that is more than the usual 32. A test covers the
  rule; we did not measure it under writers that do nothing but overwrite.
- **The allowance is the node's.** At full scale a rest of 4 gave 2.01: the tree then spans shards, and each took its own share.
  The rest is now multiplied by the number of the node's shards that are being trimmed.
- **The slower pace filled the disk**, which showed [an old bug](bugs.md#a-great-deletion-held-back-all-other-space). Those three
  runs gave 1.16, 1.39 and 2.21, and two had thousands of failed saves.

The price: beside the main job, a million clones take 8 to 11 minutes, where they took 2 or 3. And at full scale the final runs
gave 1.09, 1.37 and 1.54, so the target of 1.3 is still not met reliably.

## Compaction copied small files for ever

The controls above are too high, and in them the stores used twice the CPU of the first phase. Compaction put what it
moved among the clients' writes. Most of those soon die, so the small blobs were moved again, and again, each with a direct read of its own.
Now 1,024 blobs or more get a segment to themselves, which stays full, and they are read 64 KiB at a time. With 100,000 small files beside the
main job, the six stores went from 1.55 cores (one run) to 0.70 (two).

That segment is not in the log's order, so a replay could have applied a move before a write that came first, and that shares a block
which the move left out. Replay now skips moves: the old place is sound until a checkpoint has the new one.

## Repair

`store-wiped --count 8000 --rate 500`, on six machines:

| Rest | p99 | Repair, s |
|---|---|--:|
| 3, as it was | 1.40, 1.40, 1.47, 1.80, 1.80, 2.02 | 4–9 |
| 7 | 1.15, 1.21, 1.29, 1.50, 1.60, 1.79 | 8–11 |
| 15 | 1.05, 1.31, 1.36, 1.49, 1.56; 4.86 on a machine that was at 2.83 before the repair | 16–20; 39 |

We took 11 while the group's two other stores are up, and 1 when one is down, since one copy is all that is left then.

## What did not help

- **One repair worker with no rest**, to keep the disk's queue short: 1.20 to 1.56 in four runs, against 1.15 to 1.60, at 300 saves a second.
- **Keeping spare segments for 15 s.** A store that returns gives back segments and soon makes new ones. Keeping them gave 1.09 to
  1.80 after the return, against 0.94 to 1.68, in six runs each at 700 saves a second. Little is repaired then (81 versions in
  the one run that we counted). At 300 a second the return cost nothing either way, and at 700 the control rose about as much.

## Churn

`churn` gave 1.00 on 32 cores with 700 samples. With 8 cores and phases that take turns it gave 1.22 to 1.90 in eight runs, with controls
of 0.94 to 1.06. But each snapshot there also brings four reads of 1 MiB, so that phase reads 120 MiB/s more than the first.
Without them (`--review 0`) it gave 1.00 to 1.11 in four runs. We left the scenario as it was, and report both.

## The clone storm's disk

It wanted 12 to 18 GB, and nothing leaks: four million versions of 512 bytes, three times over, are 6.1 GB. Each has a header, each sync
pads to a page, and a busy store leaves a segment alone until half of it is garbage. The first whole run peaked near 13.5 GB, and had no wrong answer.
With 500,000 files at 2,000 a second, shortly before the final commit, the storm's p99 was 35 ms and its control's 33. We took that rate for
the final runs, and with four times the files, on slower machines, it was too much.

## A frame beside a stream

Four rehearsals at earlier commits gave 1.8 to 2.9, and the final runs up to 212. Taking turns on three machines, the final commit was no worse than
an earlier one (1.9 to 2.2, against 1.9 to 2.9). We first blamed the host, but 12 GB of direct writes at 900 MiB/s, with no realmfs, delayed a small sync by
10 ms at most. In the two bad runs that we watched, the disk's rate fell from 950 or 1,700 MB/s to about 500 near the end, and each write took three
times as long. We think that the client's commits, each behind some of the stream, then fell behind the 70 saves a second. We have no fix.
