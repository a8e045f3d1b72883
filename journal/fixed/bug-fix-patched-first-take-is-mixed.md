# A first take is mixed if its frames are reopened and patched

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** A renderer closed each frame and then patched its header. Its shots were refused, and so was the retry of a crashed frame.

**Cause** [A fix](bug-user-frames-overwritten-in-place-mix-nothing.md) counted any replaced byte as a rewrite.

**Fix** A handle must have replaced all that it found.

**Test** frame-history.sh in internal/lab/e2e/mounts.
