# A mirror overwrote a hard link outside its destination

**State** Fixed.

**Kind** Wrong bytes, with no error.

**Found by** An independent tester of the library and of fixes (a model).

**Seen** 2 of 2. A copied frame was linked into a delivery, the source replaced it by a rename, and the delivery got the new take.

**Cause** The copier patched a file in place, and set its attributes, however many links it had.

**Fix** A file that has more links than its source is replaced if anything about it must change. [That was not enough](bug-lib5-mirror-overwrites-a-link-outside-again.md).

**Test** `TestOthersAtADestination`, "keep the bytes of their own hard links".

**Cost** Such a file is sent whole, once.
