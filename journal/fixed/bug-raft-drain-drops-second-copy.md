# Draining a healthy meta deleted the second copy of confirmed changes, so one lost disk lost them

**State** Fixed.

**Seen** With the third member behind, a drain and one old disk lost 100 of 100 confirmed frames, under "Healthy".

**Cause** The seat moved to an empty spare, and the drained node deleted its data as soon as it heard of that.

**Fix** The heir takes over the drained node's very disk (`internal/meta/replica/drain_target.go`). It copies the state's tables while that node works on, and only then does the seat
move. The node stops and keeps its files. The heir fetches the pieces that differ, and only then sits down, with all that the node ever acknowledged. That needs no
leader, so it goes on through the loss of another disk. A node that loses its seat, for any reason, keeps its data until the new occupant has caught up.

A Raft learner was the other way. It always lags the node that it is to replace, so the leader would have had to count the two as one voter during the move.
Comparing log positions in reports only narrows the race.

`metas remove` must also work on a dead node. The seat of one that is silent for 10 s, or of any after `--replace-after`, moves without a copy, and the heir
asks that node for its data all the same. It does without only when the timeline says so: the node is silent, or the heir has failed for `--replace-after`, and reports
made after the move show that a majority has all that was committed.

**Test** `TestADrainSurvivesTheLossOfOneDisk`, `TestADrainKeepsTheSeatOfASilentNodeWhileThatHasASecondCopy` and
`TestADrainCopiesBeforeItMovesTheSeatAndDropsTheDataLast` in `internal/lab/sim/drain_test.go`; all fail without the fix.
The reproducer says "right".

**Cost** The protocol is version 4. The disk's format stays. A drain takes a second or two longer, and that of a node that has just died up to 10 s. During the last pass,
in which both nodes read the whole state once, the crew has one member less. A drain needs a working link between the two nodes.
The heir of a dead node starts about a second later. If another member restarts just then, the crew waits for the dead node or an empty one at its address, as it would have before the move.
In a crew of three, a restart during the last pass of a live node's drain stops the crew until that pass ends, since [two members cannot vouch for each other](../limits/bug-raft-one-dead-one-restarted-waits.md). It needs no operator, and a crew of five does not stop (`TestARestartDuringTheLastPassOfADrainNeedsNoOperator`).

**Attack** A second reader broke the first fix in four ways. Each is mended, and has a test that failed before.

- An heir gave up on a silent source after `--replace-after`, also when no timeline could say that the rest had all. With one old disk, confirmed frames were lost
  (`TestAnHeirWaitsForItsSourceUntilTheTimelineSaysThatTheRestHasAll`).
- A node whose reports alone were lost had its seat given to an empty spare, on reports a second old. With one old disk, that second's frames were lost
  (`TestASeatThatMovesOnOldReportsKeepsItsData`).
- A source that listed its files and sent none kept its heir waiting for good (`TestAnHeirThatCannotFetchItsDataIsFilledByTheRest`).
- The data was renamed between directories, which a power cut of the simulated disk can tear. It is now linked, and only then removed
  (`TestAPowerCutAtAnyStepOfAHandOverLosesNothing`, which also found [an older bug](bug-meta-stopped-in-its-first-start.md)).

Rot in `former-N`, and three drains in a crew of five with a dead member, did no harm. A state of a farm's size was not tried.

A third reader found two waits that those mendings had left without an end: [two heirs that wait for each other](bug-raft-two-heirs-wait-for-each-other.md), and
[an heir that has lost its seat](bug-raft-former-heir-never-copies-again.md). The reproducer still says "right".
