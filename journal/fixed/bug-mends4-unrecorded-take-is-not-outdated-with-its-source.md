# A take without a record is not outdated with the frames that it was made from

**State** Fixed.

**Seen** The grade of an outdated comp got its snapshot.

**Found by** An independent tester of the mended verdict (a model).

**Cause** Only recorded reads were followed to their tasks.

**Fix** A task without a record is followed to the tasks of all the takes' files in its inputs. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** None.

**Test** `TestCases/workers`, in `internal/lab/e2e/takes`.
