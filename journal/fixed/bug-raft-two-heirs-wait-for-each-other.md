# Two dead metas of a crew of five were never replaced, though two spares had their seats

**State** Fixed.

**Seen** Two members died together, and the first spare's reports were lost for 1.7 s just as it got a seat. The crew stayed at three members. In the simulation, 2 of 20 timings showed it.

**Cause** It came with [the heir's wait for the timeline's word](bug-raft-drain-drops-second-copy.md). A second seat may move while the first heir is silent. The timeline then let neither heir
start empty, since it took the other for a member in the middle of recovering.

**Fix** For that decision, an heir that still waits for its data counts as a member that is down. They still start empty one at a time, and only if a majority has all.

**Test** `TestTwoHeirsOfDeadNodesDoNotWaitForEachOther` in `internal/wire/roster/roster_test.go`; it fails without the fix. All 20 timings now end with five members.

**Cost** None known.

**Attack** A second reader looked for a way to start a seat empty with too few copies, and found none by reading. The heir that is left out counts towards neither majority,
and no leader reports it as abreast, since it has no link until it sits down. The test now also shows that neither heir starts empty while a third member is behind, recovering or silent.
The 20 timings were not run again.
