# A context can have more than seven bytes

**State** Open.

**Found by** An independent tester of the promises (a model), who saw 8 bytes beside 20,000 snapshots. It breaks A18 by the letter, and harms nobody.

**Cause** A context is two tagged varints. One is a directory's inode number, which grows with the timeline: after 20,000 entries it has 26 bits, and the sequence 15.
No fix has been tried. Leaving out the tags would change the format of every write.

**Test** `TestAContextHasAtMostSevenBytes` is marked.
