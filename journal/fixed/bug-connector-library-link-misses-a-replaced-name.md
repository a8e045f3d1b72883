# The library's `Link` missed a name that was replaced

**State** Fixed.

**Found by** An independent tester of the clients and connectors (a model).

**Seen** Beside publishing by rename, 13 to 23 of 100 links gave ENOENT for a name that always existed (Y7, S47).

**Cause** A source that has lost its last name gives ENOENT, and only ESTALE made the call start again.

**Fix** It starts again if the path now leads to another file.

**Test** `TestALinkFindsASourceThatIsReplacedMeanwhile`, which failed before.

**Cost** None.
