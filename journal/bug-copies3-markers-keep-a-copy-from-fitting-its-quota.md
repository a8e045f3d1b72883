# A copy's markers count against a quota of files, so a tree that just fits cannot be copied

**State** Open.

**Known issue** Hang or false error, by plain use: `sync` and `mirror` fail with EDQUOT if the tree is within a few names of the destination's quota of files. Raise that by one for each directory.

**Found by** An independent tester of the changes to `sync` (a model). Earlier releases did not have it.

**Cause** The marker of an unfinished copy is an ordinary file. It stays after the failure, so the next try lacks the same room.

**Tried** Nothing was built. [The decision](copies-that-cannot-mislead.md) has four ways, and what speaks against each. We keep the markers, since without them half a copy is called complete.

**Test** `TestACopyFitsTheQuotaThatItsOriginalFits`, which is expected to fail.
