# Checking the read leases

Somebody who had not written [the read leases](read-leases.md) read them against their rules, put them in the simulation, and planted
bugs in them. Every bug below was found by reading. The simulation found none of its own.

## What was wrong

| Bug | Fix | Test |
|---|---|---|
| A listing reads its names first and its inodes afterwards. If it stalled for a second in between, a lease that was refused for the names could be granted for a file. The client then kept the old names for good. | The first decision about a lease stands for the whole answer. | `TestASlowAnswerDoesNotGrantWhatItHasRefused` |
| A client could report to a new leader, and then open a file under a lease of the old one. If it then paused, the file was removed while open. | A new leader first makes the client drop the old leases, and counts only the next report. | `TestR17AFileOpenedUnderAnOldLeadersLeaseOutlivesItsName` |
| A rollback recalled while it switched, and snapshots wait for the switch. So a snapshot waited for a paused reader. | It recalls before the switch, and nothing under its target is leased meanwhile. | `TestR17ASnapshotWaitsForNoHolder` |
| A schedule takes one snapshot and deletes others in one command, which waited for the readers of those. So did the rest of its round. | Such a deletion goes on in the background. | `TestR17AScheduleWaitsForNoReaderOfWhatExpires` |
| An aborted rollback deleted its undo snapshot while that was promised to a reader. | It is not promised until the rollback has ended. | `TestTheUndoSnapshotOfAnAbortedRollbackIsGoneAtOnce` |
| A holder that renewed and never acknowledged held up a writer in one directory after another, until it was banned. | It gets no new term while it ignores a recall. | `TestAHolderThatNeverAcknowledgesDelaysAWriterOnce` |
| A holder that acknowledged just within half a term was never banned. | The time beyond 0.1 s is added up, and more than a term in a minute gets the ban. | `TestAHolderThatAcknowledgesLateIsBanned` |
| The recalls of a holder that acknowledged nothing grew without bound. | It is granted nothing more beyond a limit. | `TestAHolderThatAcknowledgesNothingTakesBoundedMemory` |
| A leader that had just stepped down could grant a lease on what its own pending proposal changes. | It grants nothing once its leadership has ended. | None: a test cannot stop a read at that point. |

Two earlier tests could not fail. In one the poll that was under way still brought the recall, so a change that waited for nobody
passed. In the other an earlier read still pinned the file that was to outlive its name. The planted bugs showed both.

## What remains

A ban is on a session, and a hostile client can open another. We did not ban its credential, because a farm's nodes share one, and
a few slow nodes would then send all the others' reads to the shards. We did not stop leasing the directory either, for the same reason.
For the same reason again, only the slowest holder of each change is blamed: an overloaded leader finds all of them slow.

## The simulation

In `TestLeases`, four clients walk two small trees while two of them change those. It has no model. A fifth client, without leases,
records the whole tree after each change, and every answer is judged against those records. So any call can be a change, a rollback
or a clone included. All nodes of a simulation share one clock, so drift is simulated by scaling the length of a client's term.

400 seeds judged 9.6 million answers about the live tree, beside 9,218 changes and 10,166 faults. 81% of those answers took no call to a shard.

## Planted bugs

`internal/lab/sim/testdata/plant.sh` plants 37, and the test that each names catches it. We also gave 18 of them 16 seeds of the simulation,
which caught 11. It missed those that need a narrow moment or a rare change, so the directed tests are needed too:

- a deposed leader that renews (two bugs), and a new leader that does not wait;
- a grant on a prepared change, and a read of a prepared name;
- a command whose recalls are not checked, and an orphan that goes too early.

On real processes, with a reading mount stopped by SIGSTOP, saves in six directories that it held took 474, 17, 9, 11, 8 and 9 ms.
A rollback took 483 ms, and the slowest of 12 snapshots beside it took 37 ms.
