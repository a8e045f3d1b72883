# Which misses are noise, and what background work costs a save

## The problem

Several ratios were missed, or measured at a few percent of their scale on 120 samples. We could not
tell a cost from luck. The figures here are from 32 cores. [giving-way.md](giving-way.md) tells what came next.

## The instrument

- **A control phase** repeats the first. On a machine of its own it gave 0.6 to 1.6, so a single ratio of
  1.4 says little. A machine's first run is often slow at first.
- **Phases take turns** where they can, and their samples are pooled. On a busy machine that steadies
  the median, and not the p99.
- **Set-up goes through 32 clients of the library.** A million files take about two minutes.
- `big-tree` used to list a directory of 500 files after each request on the big tree, and one of ten on
  the small. That load was the benchmark's own, and now falls between the phases.

The misses of `big-tree`, `store-slowed` and the clone storm did not come back. One run of
`many-snapshots` grew slower as it went, and stayed so with one snapshot again; we did not find why.

## What we changed

**A name in `.snap` cost as much as listing it.** The shard gathered and sorted every snapshot that held the
directory, while commits waited. It now looks the name up under each ancestor. We found this by reading,
and did not time it alone.

**A store's review held up commits.** The shard listed 4,096 versions under its lock, stepping over all the
keys that trimming had deleted. A `trim` at a quarter of its scale had p99s of 18 to 27 ms, and then 158 in
its last seconds. Listing 128 at a time was our first fix, but bounds no run of deleted keys. The
listing now reads a frozen state. The worst second was then 54 ms, and the ratio went from 2.41 to 1.06. That is
one run each, and we did not prove the cause.

**Removing a segment stopped the disk.** The file system was mounted with `discard`. Unlinking 64 MiB took 8 to 23
ms, and another file's sync waited as long. Stores removed up to six segments a second after one of them came
back, in the seconds that had the slow saves. Cut down by 2 MiB at a time, a file delays syncs no more than the
background does (2 to 11 ms, against 11 to 50), so stores do that while clients write. **The scenarios do not
show the gain clearly**: the p99 after a store's return was 1.36 to 2.65 times, and is 1.19 to 2.47.

## What was still missed

**Repair.** A store that is dead, paused or slow costs almost nothing. Its return does. We tried resting 15 times
as long as each copy took, in place of 3, before the change above. One run each:

| p99 after the return, over that before | Rest of 3 | Rest of 15 |
|---|--:|--:|
| paused | 1.54 | 1.30 |
| killed | 1.73 | 1.22 |
| wiped, and how long the repair took | 1.65, 6 s | 2.01, 23 s |
| wiped, on a host short of CPU | 2.01, 14 s | 1.59, 34 s |

It helps short repairs, but leaves data on two copies for up to four times as long. We kept 3.

**Trimming** a million clones made saves 1.45 times as slow at the p99, and 1.4 at the median, evenly over
112 s. It frees 9,000 clones a second, so a longer rest between its commands is the thing to try. But
trimming would then fall behind writers that do nothing but overwrite.

**`rm -rf`** waits for a commit for each name (1.4 to 1.8 ms at the median), which R12 asks for. We left that.

## The figures then

On 32 cores, mostly at `545ba7d`, with phases of 5 to 15 s and one to three runs. The later runs, on 8 cores, did not reproduce the first three.

| | p99 over the first phase's |
|---|---|
| `churn` (at `b373e17`, no control) | 0.96 to 1.05 |
| `many-snapshots`, a save at 20,000 | 1.48, 0.97 (controls 1.48, 1.04) |
| `neighbour` (at `b373e17`) | 1.14 to 2.19 |
| `clone-storm` at 3% | 0.94 (control 1.14) |
| `trim` | 1.45 (control 0.99) |
| a store killed, paused or slowed, at 700 saves a second | 0.62 to 1.22; longest save 610 ms |
| its return, or its repair after a wipe | 1.19 to 2.65 |
| a leader killed or paused (at `b373e17`) | longest save 1,077 to 1,450 ms |
