# Many plain `ln` mark an open file as deleted

**State** Fixed.

**Found by** An independent tester of a fix (a model).

**Seen** After 25 of them, the path of an open file says "(deleted)", as at ced2b657.

**Cause** [The fix for many links](bug-file-with-many-links-loses-its-path.md) passes over calls that may rename. All but a few counted as such, so `chmod`, `getxattr` and `readlink` did too.

**Fix** Of a 64-bit program's calls, only the renames and `io_uring_enter` count.

**Test** `TestAnOpenFileWithManyLinksKeepsItsPath`.
