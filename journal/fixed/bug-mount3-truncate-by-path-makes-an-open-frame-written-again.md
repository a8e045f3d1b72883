# A truncation by path makes a file that was never closed count as "written again"

**State** Fixed.

**Found by** an independent tester of the mount (a model). ebf2288e has it too.

**Seen** A writer kept a new file open, sized it with `truncate`, and wrote more through a second descriptor. The shot was refused.

**Cause** Such a truncation opens a handle and closes it. The close of any handle that could write made the contents count as finished.

**Fix** The file remembers the handle that has begun to change it, or has last emptied it, and only that one's close counts. Asking that no other handle be open would have let an idle one hide a second write.

**Cost** None.

**Test** "A truncation by path between two descriptors" in `TestAWritersStateOutlastsWhatDoesNotConcernIt`, which fails without the fix.
