# A user who may write only above a shot takes its files over, or stops its verdicts

**State** Fixed.

**Seen** Her take on a sticky `projects` declared the shot's frames, or a stray file in its `.takes` made the commands fail.

**Found by** An independent tester of the new verdict (a model).

**Cause** The new verdict trusted the declarations of each ancestor.

**Fix** Those in a sticky directory count only once they have written or accepted a file below. In any other she could rename the shot anyway. A shot passes over ancestors' declarations that cannot be read. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** None.

**Test** `TestCases/neighbours`, in `internal/lab/e2e/takes`.
