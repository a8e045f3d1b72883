# A leader kept its log for a stuck follower, whatever room was left

**State** Fixed.

**Found by** An independent tester of the crews (a model), by reading.

**Seen** In a test of a crew, with one follower's disk frozen. Each group's log could grow to 1 GiB, and a meta stops when its disk is full.

**Cause** Only the archive looked at the free space.

**Fix** While its disk is [nearly full](bug-full-meta-is-healthy.md), a leader cuts its logs as if the follower were away.

**Test** `TestALeaderThatIsShortOfRoomKeepsNoLogForAStuckFollower` in `internal/meta/replica`, which fails without the fix.

**Cost** One `statfs` a second. Beside such a leader, a long state transfer may have to begin again under load.
