# A short outage beside a copy from a mapping lost mapped writes to another file

**State** Fixed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** Two mounts wrote their own bytes of one mapped page, while a third program passed a mapping to a large `write` of a file that both wanted. After a pause of the stores of 4 s, one mapped write was gone, and its whole mount gave EIO. ced2b657 was right.

**Cause** The fix for [crossed copies](bug-fix-crossed-copies-from-mappings-deadlock.md) let any fill go without the lease after 250 ms beside any stalled write whose lease was recalled. An outage brings both about.

**Fix** That rule is gone.

**Test** `TestAnOutageBesideAStalledWriteLeavesNoFillWithoutTheLease` in `internal/lab/sim`. The reproducer says "right".

**Cost** Crossed copies waited for each other again, until their second fix.
