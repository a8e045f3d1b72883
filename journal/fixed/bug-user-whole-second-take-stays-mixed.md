# A sequence stays mixed after a whole take

**State** Fixed.

**Found by** An independent tester of the check (a model). Its script was lost, so the developer (a model) rebuilt the case from its name and cause.

**Seen** With no snapshot, a take, its last frames again and then a whole take were mixed. So was a whole take that removed some frames first and overwrote the rest.

**Cause** Counts that are unequal stay so, and rewrites were judged apart from removals.

**At level 3** The same cause made half a take safe if it evened out the counts: frames 1-2, 1-4, 3-4. From level 3 each file notes its predecessor's mtime, which copies can carry (`internal/snapshot/frames/rounds.go`).
With even counts, frames are mixed in if they were saved again after one round had reached every frame. They are not if that round had itself saved a frame twice, as tasks with checkpoints do.

**What that left** A whole take after half a take is still refused, since it makes the same calls as half a third (see below). So can be one that removes some frames and overwrites the rest. We passed that for a while, but an independent tester (a model) showed that this passed half a take after test frames had been cleared out. Half a take still passes if it evens out the counts after a take that saved a frame twice, or if it overwrites in place.

**Cost** A field in a rewritten file's inode. A first take needs `--mixed` if its tasks save twice and run in just two waves.

**What failed** We had each file note when its predecessor was written. The latest writes were a whole take if every predecessor was older than every present frame, and half a take if they had been written twice since the oldest frame. That was undone, since it [refused first takes, and copies did not carry it](bug-fix-order-of-predecessors-misjudges-takes.md).
Not every case can be told: frames 1-4, 3-4, 1-4, 1-2 are also three whole takes, the later two in the order 3, 4, 1, 2.

**Proof that no evidence tells the reproducer's two shots** No call says to which take a write belongs. The file system sees only the order of the saves, and pauses say nothing, since a straggler may come at any time. Bars part the takes here:

| Saves | A finished shot | A spoilt one |
|---|---|---|
| 1 2 3 4 3 4 1 2 3 4 | 1 2 3 4 / 3 4 / 1 2 3 4: a take, half a take and a whole one | 1 2 3 4 / 3 4 1 2 / 3 4: two whole takes, of which the second began with the other task, and half a third |
| 1 2 1 2 3 4 3 4 | One take on two nodes, whose tasks each save twice | 1 2 / 1 2 3 4 / 3 4: a false start, a whole take and half another |

In each row the same nodes can write the same bytes at the same times. So any rule misjudges one shot of each row. The first row is refused, and `--mixed` settles it. So is the second, which we had passed until a second reader objected.

**A second reader** (a model) did not accept the proof. It shows that intent cannot be known, but not that V9 cannot be kept: the documents call both readings mixed.
Nor would that refuse every first take of a renderer that saves twice, since `1 1 2 2 3 3 4 4` is another order of saves.

**More cases** An independent tester (a model) had 24 of 378 random spoilt shots called safe. Those with [crashed tasks](bug-crashed-tasks-hide-half-a-take.md) and with [renamed frames](bug-renamed-frames-hide-half-a-take.md) have their own files.
Counts that are evened out still pass if the retries were in a later take than the first, if a [cut frame was closed and no snapshot has it](bug-whole-take-after-a-fade-in-is-mixed.md), or if frames went with their directories. So does `1 2 3 4 / 1 2`, a snapshot, `3 4 / 1 2`, since `followsInFull` takes the last four saves for a whole take after half a one.

**Fix** [The verdict no longer guesses](../verdict-without-guesses.md). Both shots are reported as written again, which is true of both. A whole take is complete with `--since`, whatever came before it.

**Test** crashed-takes.sh in internal/lab/e2e/mounts, and `TestTheVerdictOnRandomHistoriesIsTrue`.
