# With one meta gone, a mere restart of another stops the cluster until an operator forces it

**State** Partly fixed.

**Kind** Hang. Nothing confirmed is lost by the wait itself.

**Promise** P4, and "restarting a node may cost time". docs/operations.md admits it, and advises five metas; three is the default and what its walk-through builds.

**Needs** A crew of three, one dead machine, and a clean restart or a power cut of another before a spare has the seat (five minutes, or never without a spare).

**Seen** In the simulation, every time. With two sound metas and a spare up, nothing is served. `status` advises `force-recovery`, which fences every mount.
If the lost meta comes back on an empty or an old disk, the cluster returns by itself with all that was confirmed (the four controls).

**Cause** internal/replica/recovery.go:231. A restarted member needs both others, since its own disk may be old. No spare can be seated while the timeline is down. (Line numbers are those of 34e1abb.)

**Fix** A restart is survived. A meta that is stopped by a signal syncs its log, and once it can promise no more, tells one other member its final terms and the ends of its logs (internal/replica/parting.go).
That covers all that it has promised to anybody, so its next run needs only that member. If its disk lacks anything that the word names, it waits for the third as before.
No disk is trusted: the word lies in the other member's memory, goes to one run only, and is refused if it comes late.

A crash beside a dead meta, or a power cut of the other two, still waits. No fix is free of a worse fault. Call the dead member A:

- **B and C both restart.** All that they know is on their disks. Take copies of both at that moment, let A return and the crew commit more, pause A, and start B and C on the copies. They see exactly the same.
  If they serve, they lose confirmed changes that A still holds, and A has applied commands that contradict theirs. Today they wait for A, and lose nothing. The note on both disks that was proposed would be in the copies too.
- **Only B crashes.** C cannot tell that from this: A was only cut off; it came back as C was cut off in turn; A and B committed; and B started on an old disk. To serve, C must know that A and B did not commit.
  So B would have to refuse to work with a returning A until C agrees, and then a crew whose C dies while A is cut off would stop for good, with two sound members up. That trades one stop after two faults for another.

In both cases `force-recovery` loses nothing if the two disks are the latest. A crew of five has neither problem.

**Test** `TestRestartBesideALostMetaNeedsNoOperator` in `internal/lab/sim`, and `internal/replica/parting_test.go`: restarts in turn, which fail without the fix; a test for each condition above, which fails without it;
and random faults with clean stops (300 seeds passed). `TestPowerCutBesideALostMetaNeedsNoOperator` is expected to fail. In the original reproducer five cases of six pass, and the power cut with the meta gone does not.

**Cost** A stop takes one more sync and one call, of at most a second. The poll has new fields, which older nodes ignore. Nothing new is stored.

**Known issue** With one meta of three dead, a crash or a power cut of another stops the cluster until it is forced. A clean restart does not. Replace the dead one soon, or run five.

**Attack** Read against old and empty disks, runs in between, late, repeated and relayed polls, votes, new groups and moved seats: the word holds in all of those. A forced recovery broke it.
If the keeper was abandoned while it ran, the word let an empty or old disk revive the ended era with it: two leaders in one term, and confirmed changes lost. The word now counts only on a disk that has all that it names
(`TestR15WordWithAnAbandonedKeeperDoesNotCount`, which failed). [A copy made during that very stop still does it](bug-raft-backup-meets-abandoned-meta.md).
The two arguments about crashes hold as long as no disk and no clock is trusted. The first is a proof. The second shows a choice between two stops, and not that no other design exists.
