# Draining all three metas of a crew stopped the cluster for good

**State** Fixed.

**Seen** Leaders changed thousands of times, no drain finished and no call was served, also after a restart.

**Cause** A draining leader handed its groups to any follower, also to a draining one, which handed them back. No leader of the timeline lasted long enough to move a seat.

**Fix** Only a node that is stopping hands over to a draining member, as its last resort. A seat does not wait for its occupant to lead nothing if nobody could take the groups.

**Test** `TestSeveralMembersOfACrewAreDrainedAtOnce` in `internal/lab/sim/drain_test.go`; it fails without the fix. The reproducer says "right".

**Cost** The first of three such drains may cost an election.

**Attack** A second reader read the change, and drained three members of a crew of five at once, one of them dead (`TestSeatsOfACrewOfFiveMoveWhileAMemberIsDead`).
Nothing broke.
