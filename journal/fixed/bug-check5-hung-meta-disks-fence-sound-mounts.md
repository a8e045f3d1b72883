# Sound mounts were fenced when the metas' hung disks came back

**State** Fixed.

**Found by** An independent tester of the promises (a model).

**Kind** Accepted writes and locks lost, with EIO, through a fault of the servers alone (A10, S18, S20). ced2b657 does the same.

**Seen** The disks of all three metas were frozen for 42 s, while one mount wanted a file that another was writing. The writer was fenced at the thaw in 4 of 7 runs.

**Cause** A leader with nobody to hand over to stays leader. Only a group without a leader counted as an outage, so a recall's 30 s ran while no commit could succeed.

**Fix** A group is stuck (`Group.Stuck`) if the member's disk hangs, or if it leads and has for 5 s got none of its waiting entries committed. That is an outage on its own node. Other crews hear of it, since a stuck leader is not reported as one, and the timeline's says so in its replies. Nor does silence count while the timeline is stuck. The measure is Raft's progress, and not how long a call takes, so that no client can cause an outage.

**Test** `TestHungDisksOfACrewFenceNobody` in `internal/lab/sim` (tag `heavy`, 45 s of waiting). Without the fix its case with all disks failed in 2 of 2 runs. The other three cases passed without it too, so no test needs the parts for followers and for other crews. The tester's script was right in 3 of 3 runs.

**Cost** A client that really ignores a recall is fenced up to 30 s after such a stall has ended.
