# A snapshot of the sequence stops a running take whose input has a snapshot of that name

**State** Fixed.

**Seen** Each later task failed with "that is ambiguous".

**Found by** An independent tester of a studio's work (a model).

**Cause** A task looked for the snapshot by its name, though the take had its sequence.

**Fix** If the name leads to another or to several, the task finds the recorded one among the directory's snapshots.

**Cost** A listing of those, in that case only.

**Test** `TestCases/named-inputs`, in `internal/lab/e2e/takes`.
