# A sent snapshot was recorded as another shot's

**State** Fixed.

**Found by** An independent tester of the clients (a model). ced2b657 does the same.

**Seen** A script sent `.snap/monday` from a working directory that another mount had replaced. The copy had the old shot's bytes and the new one's origin, so later copies of the new shot kept wrong bytes, with exit status 0.

**Cause** The copier opened the relative path, while the snapshot was looked up by `getcwd`'s old name. That lookup also took `..` by the shell's `$PWD`, which may have a symbolic link.

**Fix** `sync` resolves links first, and refuses a working directory whose path leads elsewhere, [as `pin` does](bug-lib5-pin-runs-in-another-directory.md). By reading, a swap of the shot between those two steps would still be missed. Nobody has shown that.

**Test** `TestSync`, "a relative snapshot is not taken for another shot's".

**Cost** Two `stat` calls.

**Its tester** (a model) found two siblings after `cd` by a link, both also in ced2b657: `mirror ../assets` mirrored another directory, and `sync` missed that its destination was in a `.snap`.
Both are fixed (`TestSync`, "a path means the same after cd by a link"). A mirror keeps a path's spelling wherever that leads to the same directory, since its holds are named by it.
