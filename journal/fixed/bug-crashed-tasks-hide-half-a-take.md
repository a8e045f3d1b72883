# Half a second take is safe if tasks have crashed

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** With no snapshot of a whole take, three kinds of spoilt shot were safe:

| Saves | Cause | Fix |
|---|---|---|
| A whole take, and then some frames that crash and are saved again | A frame counted as mended by its last predecessor alone | From level 3 an inode also notes the largest of the earlier ones. If a frame is over one save ahead, that too must be too small. A removed directory gets the size of the largest file that it ever held |
| A first take whose last frame is mended, and then all the others | The counts are even | `mixtureByMends` refuses a sequence whose oldest frames replaced ones that were unfinished, or damaged in a snapshot, and whose others replaced whole ones |
| A false start, a take, and half another whose tasks first leave an empty directory | Such a directory handed on its count, but not its predecessor's date | It hands on both |

Other ways to [even out the counts](bug-user-whole-second-take-stays-mixed.md) remain, and so do [renamed frames](bug-renamed-frames-hide-half-a-take.md).

**Cost** A field in the inode of a file that has been rewritten twice, and more need of `--mixed`.
We played random shots of four frames on a real mount. They had one to three takes, in one directory or one for each frame, and about a quarter of their tasks crashed.
Our first shots had no test frames or fades, and few snapshots. So we wrongly reported that only later takes were newly refused, and no half take newly passed.
A tester found [a new false "safe"](bug-refused-snapshot-hides-half-a-take.md), and refusals [after a fade-in](bug-whole-take-after-a-fade-in-is-mixed.md) and [of a first take](bug-first-take-with-a-test-frame-and-a-crash-is-mixed.md).
The second set has all three, and one frame that crashes in half of its tasks.

| | Before | First fix | Now |
|---|---|---|---|
| First set: of 528 spoilt shots, called safe | 84 | 64 | 66 |
| Those among them that rename no frames | 26 | 7 | 9 |
| Of 483 finished shots, called mixed | 76 | 81 | 81 |
| Second set: of 283 spoilt shots, called safe | 17 | 7 | 6 |
| Of 317 finished shots, called mixed | 44 | 107 | 71 |

Every spoilt shot that is safe now was so before. Each of the 32 new refusals has a crashed task, mostly of a frame that had been a test or had crashed before.

**What failed** Going by the predecessor's date, which needs no new field. A frame that is cut twice and then whole has the record of one that is whole, cut and whole. That refused 12 more of 200 first takes whose tasks crashed repeatedly, and the field refuses no more.
Using `mixtureByMends` for directories refused a first take, since a log or a directory that is put aside looks like a whole frame.

**Test** crashed-takes.sh in internal/lab/e2e/mounts, and `TestHalfATakeThatEvensOutMendedFrames`.

**A second tester** (a model) found that a snapshot from the middle of a take with a retried task then passed a later half, and refused that take's end. Its crashed frames now count among the newer.
On 400 random shots with such a snapshot, 22 of 253 spoilt ones were safe and 23 of 147 finished ones mixed, where ced2b657 has 28 and 21. [Two cases are left](bug-mended-frame-hides-half-a-take.md).
