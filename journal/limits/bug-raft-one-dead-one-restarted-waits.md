# With one meta gone, a mere restart of another stops the cluster until an operator forces it

**State** A limit.

A new cluster of five metas or more has crews of five, which are free of it. For a crew of three, two fixes were made and undone, because each could lose confirmed changes. The entry on [pledges](../pledges.md) has the second, and the argument that none is safe.

**Kind** Hang. Nothing confirmed is lost by the wait itself.

**Promise** P4, and "restarting a node may cost time". docs/operations.md admits it, and advises five metas; three was the default and what its walk-through built.

**Needs** A crew of three, one dead machine, and a clean restart or a power cut of another before a spare has the seat (five minutes, or never without a spare).

**Seen** In the simulation, every time. With two sound metas and a spare up, nothing is served. `status` advises `force-recovery`, which fences every mount.
If the lost meta comes back on an empty or an old disk, the cluster returns by itself with all that was confirmed (the four controls).

**Cause** internal/meta/replica/recovery.go:231. A restarted member needs both others, since its own disk may be old. No spare can be seated while the timeline is down. (Line numbers are those of 34e1abb.)

**Fix** Crews have five seats by default from five founders on, where six used to make two crews of three. The install guide builds five. A cluster that has formed keeps its crews whatever the flags say, also at a founder that starts empty.

For a crew of three, no fix is left in. In the attempt (ff0eebe), a meta that was stopped by a signal told one other member the ends of its logs, and its next run needed only that member. That survived a clean restart.
But it could [undo a forced recovery](../fixed/bug-raft-backup-meets-abandoned-meta.md), and so lose confirmed changes, in a case that the two members cannot tell from this one. That case is far rarer, but this bug loses nothing, so the fix was undone.

The attempt did nothing for a crash, or a power cut of the other two, and no fix of those is free of a worse fault. Call the dead member A:

- **B and C both restart.** All that they know is on their disks. Take copies of both at that moment, let A return and the crew commit more, pause A, and start B and C on the copies. They see exactly the same.
  If they serve, they lose confirmed changes that A still holds, and A has applied commands that contradict theirs. Today they wait for A, and lose nothing. The note on both disks that was proposed would be in the copies too.
- **Only B crashes.** C cannot tell that from this: A was only cut off; it came back as C was cut off in turn; A and B committed; and B started on an old disk. To serve, C must know that A and B did not commit.
  So B would have to refuse to work with a returning A until C agrees, and then a crew whose C dies while A is cut off would stop for good, with two sound members up. That trades one stop after two faults for another.

In all these cases `force-recovery` loses nothing if the two disks are the latest. A crew of five has none of these problems.

**Test** `TestARestartBesideALostMetaWaitsForAnEmptyOne` in `internal/lab/sim` pins the wait, the advice that `status` now gives, and that following it loses nothing. `TestNoOperatorIsNeededIfALostMetaComesBack` has the four controls.
`TestSixMetasOutlastARestartBesideADeadOne` fails with the old default. `TestAClusterKeepsItsCrewsOfThreeUnderTheDefaultOfFive` and `TestACrewThatHasFormedKeepsItsSizeOnItsFirstRoster` cover older clusters.
Tests with several crews now ask for three seats, and so keep their layouts.

**Cost** Six to nine founders make one crew and spares, and keep five copies of the metadata. `--seats 3` gives the former layout.

**What is left** With one meta of three dead, a restart of another stops the crew, since nothing tells its disk from an old copy. Start an empty meta at the dead one's address, as `status` says: nothing is lost, and no mount is fenced. Five metas need no such help.

**Attack** A second reader read the attempt against old and empty disks, runs in between, late, repeated and relayed polls, votes, new groups and moved seats, and it held in all of those. A forced recovery broke it.
The two arguments about crashes hold as long as no disk and no clock is trusted. The first is a proof. The second shows a choice between two stops, and not that no other design exists.

**Verdict** Another reader, who had no part in the attempt, finds no safe fix left in a crew of three, and tried two more designs on paper.

- *B promises C, while both run, not to work with a returning A.* That is the second argument's design, and a forced recovery breaks it as it broke the attempt. C is cut off and keeps running, the operator forces B and A, and B later starts on a backup beside C.
  C holds the promise and sees just what it sees after a plain restart of B. To let the promise lapse trusts C's clock through a pause, and holds up `force-recovery` for longer than a reboot takes.
- *The stores arbitrate.* The crew would commit on all three members, unless a majority of some stores had recorded that one is out. That is another replication protocol: every change waits for the slowest meta, and the stores,
  whose list is kept by the crew that they would rescue, become voters whose disks can be old too. It is five members by another name, and a crew of five exists.

Whatever lets two members serve must tell their disks from copies, and nothing on those disks can. B12 allows a fault to cost time, and B13 forbids an old disk to vote, so the wait stays.
