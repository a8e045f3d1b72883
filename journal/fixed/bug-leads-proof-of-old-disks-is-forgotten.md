# The timeline had a store's proof that events were lost, forgot it, and went on as healthy

**State** Fixed.

**Seen** In the simulation. All metas started on old disks, a store said so, and ten `mkdir`s came before the leader's next tick. No recovery began.

**Cause** The proof was a position, kept in the leader's memory and looked at a tick later. Once the timeline had passed it again it proved nothing.

**Fix** The proof is a point of the log that no other history has (see [the stores' side](../limits/bug-raft-old-disks-make-stores-delete.md)). The leader commits the
halt before it answers the store, which goes on showing the point until a new era has begun. The machine judges the point as it applies the
command, so 600 stores cause one recovery. The lost position is in the replicated state, so a new leader also begins the era above it.

**Test** `TestNewEventsDoNotHideThoseThatTheTimelineHasLost` in `internal/lab/sim/old_disks_test.go` fails without the fix. The reproducer passes.

**Cost** None beyond that of the points.

**Attack** A second reader followed each way in which a store's point can reach a deposed, a new or a recovering leader, and found none on which the proof is
dropped, unless the leader was [put back with its memory](bug-raft-old-disks-write-lands-in-other-file.md). The reproducer passed again.
