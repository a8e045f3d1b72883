# Any user reads a take's input that lies behind a directory closed to her

**State** Fixed.

**Seen** Inside a task on an old snapshot, `pin --take` showed a user new files below a directory of mode 700.

**Found by** An independent tester of the product's guards (a model).

**Cause** The mount took any open directory with the input's inode number as proof that she could reach it, even one in a snapshot. Nor did it ask whether the way had been open when the pin was taken.

**Fix** From a snapshot, she must pass the live directories above. And the timeline keeps the permissions of those that were closed when the take began, which she must pass too. Under root's task, the user that the command becomes must. See [What a take may trust](../trusting-a-declaration.md).

**Cost** `take begin` reads the directories above each input. A user who is let in after a take has begun needs a fix that names the inputs. At level 4 only the present permissions count.

**Test** `TestCases/closed-inputs`, in `internal/lab/e2e/takes`.
