# A restart during the last pass of a drain stops a crew of three

**State** Open.

**Known issue** Hang or false error: In a crew of three, a restart during the last pass of a drain stops the crew until the heir has its copy.

**Found by** Developers and their second readers (models).

**Seen** In the simulation, with that pass held up, a `mkdir` waits although all four metas are up. It needs no operator, and a crew of five goes on.

**Cause** [The drained node stops for that pass](fixed/bug-raft-drain-drops-second-copy.md), and [two members cannot vouch for each other](limits/bug-raft-one-dead-one-restarted-waits.md).

**Fix** None was built. The drained node would have to answer for a seat that it has lost, from its stopped disk. A mistake there loses confirmed changes, where this only waits.

**Test** `TestARestartDuringTheLastPassOfADrainDoesNotStopACrewOfThree` in `internal/lab/sim` is expected to fail.
