# An unfinished pass is safe if a word such as `slate` is in its name

**State** Fixed. [Accounting for every file](../accounting-for-every-file.md) has the rule behind the fix.

**Found by** An independent tester of the supervisors' tools (a model).

**Seen** `slate_roof.1001.exr` to `1004`, of ten frames, lay beside a finished pass. The shot was safe, with no word of them.

**Cause** `areFrames` let a list of words overrule padded numbers inside the range.

**Fix** The list is gone. Whatever forms no sequence must pass `findDoubts`, which tries every number in its path, and is then named in the report.

**Test** `TestNoWordInANameExcusesAGap`, and `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` in internal/snapshot/frames. The original reproducer passes.

**Cost** `poster.1001.jpg`, or `thumb_256.png` beside `thumb_512.png`, must be ignored.
