# A killed writer's frame stays unfinished after a whole retry

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** The retry did not truncate, and either found the frame empty or wrote its header last.

**Cause** [A fix](bug-fix-killed-writer-is-finished.md) counted only writes in order from the start, and needed a byte to replace.

**Fix** A handle keeps the ranges that it has yet to replace, 16,384 at most. Its first change renews an empty file.

**Test** killed-writer.sh in internal/lab/e2e/mounts.
