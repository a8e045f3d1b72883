# A close moved the ctime, so git rebase stopped

**State** Fixed.

**Seen** git notes a file's ctime between its last write and its close. If the close moved it into the next second, a rebase stopped with "Your local changes would be overwritten".

**Cause** The client showed the time of the write, and the shard stored that of the commit.

**Fix** From format level 2 on, both use the time of the write, or the old ctime plus a nanosecond if that is later (`wire.CtimeAfter`).
The plain maximum of the two would hide a write that is committed after another mount's `chmod`, or whose clock is behind. The write's time alone could turn the ctime back.

**Test** `TestACommitDoesNotMoveTheCtime` in `internal/lab/sim` fails without the fix. `TestACommitThatFollowsALaterChmodStillRaisesTheCtime` guards the other side.

**Cost** After a clock has put a ctime in the future, writes raise it by nanoseconds until a change of attributes sets it again. A mapped write still gets its times at its write-back, which may be at the close.
