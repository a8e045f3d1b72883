# An untraced append could pass for a plain write after an answer that the kernel ignored

**State** Fixed.

**Found by** reading (a model), in the search for [another loss](bug-untraced-append-overwrote-appends.md).

**Cause** A lookup does not wait for the size to rise while a write to its file waits. Its answer had the greater size, which the kernel ignored, and the mount took that for the only end.
An append at the kernel's own size then passed for a plain write.

**Fix** Such a size is only one more place at which an append may begin (`noteOffered`).
That missed an answer which comes while a longer piece is under way, and so seems to lower the size. If that piece is refused, its own offset now stays such a place too (`noteShortOf`).

**A false trail** A harsher load then gave zeros in place of a record, in 5 of 290 rounds, and once lost a mapped write. The switch for old kernels' paths had also turned off the defence against
[Linux 6.18's clearing](bug-write-back-clears-a-cached-write.md), which that kernel goes on doing. With that mended, 325 rounds had neither.
In shorter rounds, side by side, 28c88683 had zeros once and lost a mapped write twice in 403, and the mended program had neither in 343. How the switch lost those writes is not shown.

**Test** `TestAnAppendMayBeginAtEitherSizeAfterAnAnswerWithAGreaterOne` and `TestARefusedAppendMayBeginAgainAtItsSizeWhateverWasAnsweredMeanwhile`. No test forces the order on a real mount.
