# A reader's `take wait` fails just as the take becomes safe

**State** Fixed.

**Seen** About 10 of 60 waits ended with "cannot take the snapshot: permission denied".

**Found by** An independent tester of the product's guards (a model).

**Cause** A waiter tried to take the snapshot between the last acceptance and its naming, and passed the error on.

**Fix** It goes on waiting, and says at its timeout that this user cannot take the snapshot.

**Cost** None.

**Test** `TestCases/dailies`, in `internal/lab/e2e/takes`.
