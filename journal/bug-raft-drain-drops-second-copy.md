# Draining a healthy meta deleted the second copy of confirmed changes, so one lost disk lost them

**State** Fixed.

**Seen** With the third member behind, a drain and one old disk lost 100 of 100 confirmed frames, under "Healthy".

**Cause** The seat moved to an empty spare, and the drained node deleted its data as soon as it heard of that.

**Fix** The heir takes over the drained node's very disk (`internal/replica/heir.go`). It copies the state's tables while that node works on, and only then does the seat
move. The node stops and keeps its files. The heir fetches the pieces that differ, and only then sits down, with all that the node ever acknowledged. That needs no
leader, so it goes on through the loss of another disk. A node that loses its seat, for any reason, keeps its data until the new occupant has caught up.

A Raft learner was the other way. It always lags the node that it is to replace, so the leader would have had to count the two as one voter during the move.
Comparing log positions in reports only narrows the race.

`metas remove` must also work on a dead node. The seat of one that is silent for 10 s, or of any after `--replace-after`, goes to an empty spare, but only once
the leaders report that a majority has all that was committed without it. Reports are a second old, which is harmless there, unless the node is at work and only its
own reports are lost. An heir whose source dies does without it on the same terms, or after `--replace-after` if the timeline cannot say.

**Test** `TestADrainSurvivesTheLossOfOneDisk`, `TestADrainKeepsTheSeatOfASilentNodeWhileThatHasASecondCopy` and
`TestADrainCopiesBeforeItMovesTheSeatAndDropsTheDataLast` in `internal/lab/sim/drain_test.go`; all fail without the fix.
The reproducer says "right".

**Cost** The protocol is version 4. The disk's format stays. A drain takes a second or two longer, and that of a node that has just died up to 10 s. During the last pass,
in which both nodes read the whole state once, the crew has one member less. A drain needs a working link between the two nodes.

**Attack**
