# `chmod -R g+s` made a mirror send every file again

**State** Fixed.

**Found by** An independent tester of the clients and connectors (a model).

**Seen** The whole tree crossed the link, against M6. ced2b657 sent nothing.

**Cause** [An earlier fix](bug-sync-gives-a-planted-file-setuid.md) never used an old file again if those bits differed.

**Fix** It is used if the diff proves its bytes equal.

**Test** `TestNewRightsOfAKnownFileCopyNothing`, which failed before.

**Cost** None.
