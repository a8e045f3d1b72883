# One meta whose disk hangs keeps leading, and stops its shards for as long as it hangs

**State** Fixed.

**Kind** Hang.

**Promise** P4, and R15 in docs/architecture.md: "A leader that is mostly held up ... hands over." One failed replica of three must not stop the cluster.

**Needs** One meta's disk that answers neither reads nor syncs, as a dying SSD or a lost iSCSI path does, and one read that misses the cache. Every meta leads some group.
The fault tests freeze only writes, so they cannot meet this.

**Seen** In the simulation on the real clock. Nothing could be saved for the 75 s that the test waits, and no other member took over. `status` says that the
leader does not answer. The same fault on a follower delays nothing.

**Cause** The read waits inside `View` or `Apply`, with the group's lock held (internal/meta/replica/group.go `look`, apply.go:81), so the group serves nobody.
The Raft loop never touches the disk, and goes on sending heartbeats. `balance` (consensus.go:207) and `limps` (limp.go:43) look only at late ticks, links and a
log backlog of 32 MiB, which waiting clients take very long to fill. The node also goes on reporting, so no spare replaces it. (Line numbers are those of 34e1abb.)

**Fix** A watchdog counts the calls to a meta's disk, reads and writes alike (internal/meta/replica/disk_watchdog.go). Once one has waited for 5 s, the member hands its groups to any other whose disk answers,
even one that limps or is being drained. It stops reporting, so that a spare takes its seat, and `status` names it. For 30 s after the last such call nobody hands it a group. So where all disks are slow,
all members stall and the groups stay put. It may still win an election, since its log may be the only one that can, and then hands over again.
The Raft loop does read the disk in one case: old entries, for a follower that lags. A hang there silences the member, so that the others elect a leader, but it could not step down,
and would have gone on answering reports. It now sends all callers away.

**Test** `TestClusterOutlivesOneMetasHungDisk` in `internal/lab/sim` (tag `heavy`), which also hangs the timeline's leader and waits for the spare. In `internal/meta/replica/watch_test.go`:
`TestALeaderWhoseDiskHangsHandsOverUntilItAnswers` and the three after it, each of which fails without its part of the fix. The original reproducer now says "right", with the save made after about 6 s.

**Cost** Two atomic additions for each call to the disk, and one waking a second. A sync of over 5 s now moves a leader's groups. The shards that a hung meta leads stand still for 5 to 6 s.
A disk on which every call takes just under 5 s is not noticed, and nor is a hung one that nobody calls. Two messages have a new field, which older nodes ignore.

**Attack** By reading, and by repeating its tests with the race detector. Where all disks hang, all members stop reporting, but no seat moves, since that needs the rest of the crew to be live. Nothing was found.
