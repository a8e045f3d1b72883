# Metas that started on old disks made the stores delete confirmed data within seconds

**State** Fixed.

**Seen** On real processes. After a restart of everything with old disks in all metas, the cluster was healthy and the stores dropped 60 MiB.
With the current disks back, 20 of a snapshot's 20 frames were unreadable.

**Cause** A store knew how far the timeline had got only in memory, and nothing of how far the shards had. So it believed shards that had never
heard of the newer versions.

**Fix** Each leader of a group begins a *reign* under a random number, and the group keeps the index at which each reign ended. A point (era, reign,
index) so names one command of one history; a term and an index alone are soon used again. A store keeps the latest point of every group in
`STORE.seen`. It shows the timeline's when it joins and reports. It acts on no notice or verdict from a shard's new leader until that shard and the
timeline have both vouched for its points. A group that lacks one begins a recovery, in which stores delete nothing. A point is given up only for a
later one of the same history, or for a new era.

**Test** `TestStoresDeleteNothingForMetasOnOldDisks` in `internal/lab/sim/old_disks_test.go` fails without the fix, with and without a restart of the
stores. The reproducer passes.

**Cost** Wire version 4. One more command when a leader takes over, and a record of about 20 bytes that is never removed. A busy store syncs a small file
once a second. After a shard changes its leader, its notices wait until the timeline answers too.

A store that crashes can forget its last second, and it hears of a commit a few seconds late. So disks that are only seconds old can pass, if every
mount is gone too. Nor is a crew told apart whose *memory* is put back with its disks, if it keeps its leader and passes the lost index before any
witness speaks.

**Attack** Not yet.
