# Failing over twice brought back half a transfer

**State** Fixed.

**Found by** An independent tester of copies (a model), by reading.

**Seen** Run again, the runbook rolled back to the undo snapshot of its first run.

**Cause** It took the newest snapshot that was not a marker.

**Fix** It passes over `before-rollback-` and `before-mirror-` snapshots, unless they are held, as the mirror's newest copy is.

**Test** `TestFailingOverAndBackByTheRunbook` runs the section three times, and failed before.

**Cost** None.
