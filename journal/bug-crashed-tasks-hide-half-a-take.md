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
We played 1,811 random shots of four frames on a real mount. They had one to three takes, in one directory or one for each frame, and about a quarter of their tasks crashed.

| | Before | After |
|---|---|---|
| Of 1,020 spoilt shots, called safe | 163 | 122, all among those 163 |
| The same without shots that rename frames, of 836 | 62 | 23 |
| Of 791 finished shots, called mixed | 160 | 173 |

The 13 are all later takes, in which a frame had crashed in two takes, or its directory was removed after an overwrite had crashed.

**What failed** Going by the predecessor's date, which needs no new field. A frame that is cut twice and then whole has the record of one that is whole, cut and whole. That refused 12 more of 200 first takes whose tasks crashed repeatedly, and the field refuses no more.
Using `mixtureByMends` for directories refused a first take, since a log or a directory that is put aside looks like a whole frame.

**Test** crashed-takes.sh in internal/lab/e2e/mounts, and `TestHalfATakeThatEvensOutMendedFrames`.
