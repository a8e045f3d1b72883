# A store through a mapping is credited to whoever mapped the file last

**State** Fixed.

**Seen** A stranger patched a frame through her mapping while the task had it mapped too. The frame was accepted.

**Found by** An independent tester of the product's guards (a model).

**Cause** The kernel writes a page back through any handle that has it mapped, and the stamp was that handle's.

**Fix** A write-back is credited to all the handles that could have the file mapped for writing. It has a take only if they are all one task's, and a user only if they are all one user's.

**Cost** The mount sees no `mmap`. So a task's stores do not count for its take while somebody else on that mount has the file open for reading and writing.

**Test** `TestCases/two-mappers`, in `internal/lab/e2e/takes`.
