# Renaming a shared log lets another machine write into the middle of one `write`

**State** Fixed.

**Found by** An independent tester of the mount (a model), at ebf2288e.

**Seen** An append of 4 MiB waited for a paused mount's lease. Its own machine renamed the file, and a viewer there opened it. Another mount's line then landed after the first 520,192 bytes.

**Cause** A rename shows that the nodes which it has locked have no write under way. It had locked a stand-in, but the mount took the latest answer for the name, which was the viewer's, and ended the run of the usual node.

**Fix** A node counts as locked only if [the calling thread's own lookup gave it](../expected-inodes.md).

**Cost** None.

**Test** `TestARenameOfALogSplitsNoAppendThatWaits` and `TestRandomRacesOfNamesAndWrites`, which fail on ebf2288e, and `TestAChangeGoesByWhatItsOwnThreadWasTold`.
