# `--when-complete` waits for a directory whose frames were moved

**State** Fixed.

**Found by** An independent tester of [the check's new rule](../accounting-for-every-file.md) (a model).

**Seen** `frames` said safe, and the wait never ended.

**Cause** Its first glance reads no snapshot, so it could not explain the empty directory.

**Fix** If only such faults are left, it takes the closer look. So does the console.

**Test** frame-history.sh in internal/lab/e2e/mounts. The original reproducer passes.
