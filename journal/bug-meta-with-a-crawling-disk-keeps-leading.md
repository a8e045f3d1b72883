# A meta whose disk takes just under 5 s for each call keeps leading

**State** Open.

**Found by** A known limit, which an independent reviewer (a model) judged to have a fix.

**Seen** With syncs of 4 s, the leader had not handed over after two minutes. Commits go on with the other two, but whatever it must read from that disk is slow.

**Cause** [The watchdog](bug-raft-hung-disk-leader-keeps-leading.md) notices only a call of 5 s or more.

**Fix** Not tried. Tell the others how long syncs take, and hand over to one whose disk is far quicker.

**Test** `TestALeaderWhoseDiskCrawlsHandsOver` in `internal/meta/replica`. It is expected to fail.
