# The library's `RemoveAll("")` emptied the whole file system

**State** Fixed.

**Found by** An independent tester of the library (a model).

**Seen** A path that was never set removed all that the credential reached, and then gave EBUSY for the root.

**Cause** An empty path means the root, which was refused only after it had been emptied.

**Fix** The root is refused first, however it is spelt, also that of `FSAt`.

**Test** `TestRemovingAllOfTheTopRemovesNothing` in `internal/lab/sim`, which fails without the fix.

**Cost** A program that emptied a directory in this way, and ignored the error, must remove each name.
