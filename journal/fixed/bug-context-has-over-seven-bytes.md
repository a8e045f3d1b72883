# A context can have more than seven bytes

**State** Fixed. The promise was wrong.

**Found by** An independent tester of the promises (a model), who saw 8 bytes beside 20,000 snapshots. It breaks A18 by the letter, and harms nobody.

**Cause** A context is two tagged varints. One is a directory's inode number, which grows with the timeline: after 20,000 entries it has 26 bits, and the sequence 15.
Leaving out the tags would change the format of every write.

**Fix** A18 now gives the bound that two varints have, and says that the size does not depend on how many snapshots hold the file. Nothing needs more than that.

**Test** `TestAContextStaysSmall` in `internal/wire`.
