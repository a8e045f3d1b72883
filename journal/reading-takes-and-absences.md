# A second reading of mixed takes and absent stores

## Safe to review

We played about 25 histories on a real cluster, with 12 frames from ffmpeg and oiiotool. These were called safe:

| History | Why | Now |
|---|---|---|
| 11 of 12 frames overwritten, no snapshot. It passed for 3 of 5 pairs of takes | The one frame left set the size of a whole frame, so a smaller predecessor seemed cut | Sizes excuse at most half the frames, and must excuse each late one |
| A fade from black, overwritten in part | A dark frame that grew seemed mended | A mended frame must now fit the others' sizes |
| Snapshot, remove all, second take, half a third | A count of 0 and a count of 1 both passed for one replacement | All are removed, or all are overwritten |
| Snapshot of half a first take, the rest, then some frames removed and written | Only complete snapshots showed removals | Any snapshot that has the predecessor does |
| A render that began again, then two late frames overwritten | They had the oldest frame's count | We compare with the lowest count |
| `v002` emptied beside `v001` | Any version excused it | Only a later one does |
| `work/depth` emptied beside `work/beauty` | All under `work` was scratch | Only if it has no frames |

The lowest count has a price, which [the first design](mixed-takes.md) would not pay: a whole take after one with a gap is mixed, unless a snapshot has the gap.
Both histories leave the same counts in the same order, and "not safe" is the better error. So it is with a retried task that rewrites whole frames and ends at its cut one:
that is also how a second take looks when it reaches a cut frame, and `--when-complete` would fire just then.

Frames that each have a directory were not compared with snapshots at all. They are now, and every case of `TestMixedTakes` is played in both layouts.
One more is listed under "What cannot be known": frames copied in with older mtimes. The ctime would show
those, but `chmod -R` and rollbacks shuffle it. We did not drop the excuse by size, since a retry after a crash is daily work.
A pass that is moved aside and replaced by a new, empty directory counts as renamed. Twelve typed ranges were read rightly or refused, except that
`1,001-1,012` is the list 1, 1, 12, as the reply says.

## Absent stores

We found no way to drop a needed copy, to keep space for ever, or to get a wrong yes from `--safe-to-stop`. Two trials in the simulation:

- A replaced store returns, cut off from its peers, beside one in maintenance, and a third then dies. Saves went on, all was readable, and the verdict was no.
- One store is dead, and another pauses for 45 s of every 47. For all four minutes, 16 of 32 groups had one member during each pause. Replacing at the first pause would
  move groups at every restart, so docs/maintenance.md lists it. A fix would count recent silences.

The longer wait had also stretched R14's excuse for ignoring a recall, from about a minute to a whole maintenance. It now ends after a minute. It stays while the group is being
repaired or moved, or if another member has restarted, since the absent store may then have the only copy of a write's base, and a fence would lose that write.
A member that lost its disk just before the other left is not noticed.
