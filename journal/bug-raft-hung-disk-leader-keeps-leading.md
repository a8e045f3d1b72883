# One meta whose disk hangs keeps leading, and stops its shards for as long as it hangs

**State** Open.

**Kind** Hang.

**Promise** P4, and R15 in docs/architecture.md: "A leader that is mostly held up ... hands over." One failed replica of three must not stop the cluster.

**Needs** One meta's disk that answers neither reads nor syncs, as a dying SSD or a lost iSCSI path does, and one read that misses the cache. Every meta leads some group.
The fault tests freeze only writes, so they cannot meet this.

**Seen** In the simulation on the real clock. Nothing could be saved for the 75 s that the test waits, and no other member took over. `status` says that the
leader does not answer. The same fault on a follower delays nothing.

**Cause** The read waits inside `View` or `Apply`, with the group's lock held (internal/replica/group.go `look`, apply.go:81), so the group serves nobody.
The Raft loop never touches the disk, and goes on sending heartbeats. `balance` (consensus.go:207) and `limps` (limp.go:43) look only at late ticks, links and a
log backlog of 32 MiB, which waiting clients take very long to fill. The node also goes on reporting, so no spare replaces it. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Give metas a watchdog, as stores have. If a read, a sync or an apply has been outstanding for some seconds, the member limps: it hands its groups over,
refuses to campaign or take them back, and stops reporting. The trap: watching only syncs misses a disk whose reads hang, and if all members are slow they must not
pass the groups round in a circle.

**Test** `TestOneMetasHungDiskDoesNotStopTheCluster` in `internal/lab/sim/hung_meta_disk_test.go`. It is expected to fail.

**Known issue** A meta whose disk hangs on reads stops the shards that it leads. Kill that meta.
