# Many plain `ln` mark an open file as deleted

**State** Open.

**Found by** An independent tester of a fix (a model).

**Seen** After 25 of them, the path of an open file says "(deleted)", as at ced2b657.

**Cause** [The fix for many links](bug-file-with-many-links-loses-its-path.md) passes over calls that may rename, and `link` counts as one. No fix has been tried.

**Test** The marked reproducer of this name.
