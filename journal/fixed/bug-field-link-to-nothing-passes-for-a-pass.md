# A pass that is a link to nothing, or into an ignored directory, is safe

**State** Fixed. [Accounting for every file](../accounting-for-every-file.md) has the rule behind the fix.

**Found by** An independent tester of the supervisors' tools (a model).

**Seen** `render/beauty` led to `../versions/v002`, which did not exist, or was ignored and had 3 of 10 frames.

**Cause** `staysWithin` read only the text of the link.

**Fix** At the end of the survey each link is followed through the others. It passes only if it ends at something that the survey has accounted for.

**Test** `TestEveryPictureIsAccountedFor`, and `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` in internal/snapshot/frames. The original reproducer passes.

**Cost** A link that leads to nothing must be ignored.
