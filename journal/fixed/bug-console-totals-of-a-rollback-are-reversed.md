# The totals of a long rollback preview said the opposite

**State** Fixed.

**Found by** An independent tester of the console (a model), by reading.

**Seen** Above 500 lines, the dialog said "520 added" of files that it would remove.

**Cause** Only the lines used the rollback's verbs.

**Fix** The totals use them too: "520 to remove".

**Test** `TestThePageSaysNothingFalse`, which failed before.

**Cost** None.
