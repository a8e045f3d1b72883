# A meta whose disk takes just under 5 s for each call keeps leading

**State** Fixed.

**Found by** A known limit, which an independent reviewer (a model) judged to have a fix.

**Seen** With syncs of 4 s, the leader had not handed over after two minutes. Commits went on with the other two, but whatever it had to read from that disk was slow.

**Cause** [The watchdog](bug-raft-hung-disk-leader-keeps-leading.md) noticed only a call of 5 s or more.

**Fix** Members time their reads and their log's syncs, and tell each other (`internal/meta/replica/disk_pace.go`). A leader hands over if its slowest call has taken 250 ms in three of its last five busy seconds, and a follower's disk is eight times quicker.
It gets nothing back while that holds. Only reads of a leader may be slow, so the figure fades over up to a minute.

At first the figure of a single slow call faded as slowly. An older test showed that this kept a group from a meta whose disk had hung once.

**Test** `TestALeaderWhoseDiskCrawlsHandsOver` and `TestDisksThatAllCrawlMoveNoGroup` in `internal/meta/replica`.

**Cost** One field in each batch, and two readings of the clock for each read from the disk.
