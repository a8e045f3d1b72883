# A mount could show a link count from before its own removal

**State** Fixed.

**Kind** Wrong answers.

**Seen** By reading [the lanes](bug-slow-removal-of-a-tree.md), and then every time in two tests of the library, which both pass on the code before the lanes. A file had its old link count until its cached attributes expired.

**Cause** A removal tells the client which file has changed either by a record in its outcome, or by the name that the client remembers. With lanes, each could be lost.
The client declined a record that was ahead of a write whose answer was still to come, and then took that write's older record as fresh. And it did not remember a name that it had made beside a commit in another lane.

**Fix** A record that is declined makes the client doubt the inode. A name that the client has made is always remembered.

**Test** `TestALateAnswerToAWriteDoesNotHideThatItsFileWasReplaced` and `TestANameThatWasMadeBesideAnotherLaneIsKnownAtItsRemoval` failed before the fix.

**Cost** One more read after such a race.

**Attack** A second reader asked whether a name that is always remembered can outlive a later removal, rollback or recovery. It can, but it is only a hint: it chooses a lane, the leases to surrender, the inode to doubt, and whether an open tries to create first.
No lookup or listing is answered from it, and a wrong hint does no more harm than none. `TestALateAnswerToALinkBringsBackNoName` and `TestALateAnswerToARenameUndoesNoLaterChange` in `client` were added, and passed at once.
