# A finished take cannot be judged once a directory that it read from is a symbolic link

**State** Fixed.

**Seen** The commands exited with 2.

**Found by** An independent tester of the new verdict (a model).

**Cause** The search for shots on a read's path failed at the link.

**Fix** A link on the way means that there is no shot. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** None.

**Test** `TestCases/chains`, in `internal/lab/e2e/takes`.
