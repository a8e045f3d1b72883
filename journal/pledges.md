# Restarting beside a dead meta

**Pledges were built, and taken out again.** The code is in `bc951cf5`. They let a crew of three survive a death and then a restart, but could [undo a forced recovery](#why-no-design-is-safe).

**The problem.** A member that starts cannot tell its disk from an old copy, so it polls both others of its three. With one of them dead, [a mere restart stopped the crew](limits/bug-raft-one-dead-one-restarted-waits.md).
Call the dead one A, the restarted one B, and the third C. C cannot tell "A is dead" from "A and B committed while I was cut off, and B has forgotten that".
So B must promise beforehand not to work with A, and somebody must know if it takes that back.

| Option | Why not |
|---|---|
| B leaves word with C as it stops | Tried and undone. It did nothing for a crash, and [could undo a forced recovery](fixed/bug-raft-backup-meets-abandoned-meta.md). |
| B and C vote A out, on their disks or by an ordinary change of membership | If C then dies and A returns, two sound members wait for good, where today they serve. An old disk says that A is out when it is back. A forced recovery breaks it as above. |
| The same, and first hear the points and eras of most stores | The stores' points lag by a second, so a loss only becomes unlikely. |
| A majority of all stores arbitrates | A cluster of three machines that has lost two has no majority, so it would stop where it serves today. |
| **B pledges to C, in C's memory. The pledge holds while three stores keep the tokens that it names** | Built. No disk and no clock is trusted, and any one of four nodes can free B. |

The stores do not vote, and store nothing: a token is one number in memory. One that restarts has another, which errs on the safe side.
That answers the old objection that arbiters are only more voters with old disks.

## What the first design got wrong

All were found on paper, and each got a test.

- **A pledge can arrive late,** when its maker is no longer bound. So it carries a number that the keeper changes at each withdrawal and each new run.
- **A new run need not poll the keeper,** if a spare has taken the keeper's seat. A later run on an old disk could then meet the former keeper, who knows nothing.
  So the seat is checked: by the timeline, or in the timeline's own crew by the keeper's log, applied or not.
- **A forced recovery** also starts without the keeper. The stores void the pledge when they hear of the new era, and at first that seemed enough. But they may be cut off together with the keeper.
  So an era now begins only when all metas, or all but two stores, have voided all pledges.
- Fewer than three arbiters were allowed at first. That rule needs the number to be fixed.

## What it cost

- B and a returning A wait, where they served before, if C and all three arbiters are out of B's reach. The arbiters are not on C's machine, and in different failure domains where there are enough.
- A recovery waits if a meta and three or more stores are silent. An empty meta at that address frees it, and `status` says so.
- A's return takes one more round trip. While A is away, B and C each make five small calls a second.

## What it did not do

The crew still waited in these cases.

- B and C are both down at once. Nothing then tells their disks from copies.
- B restarts within about 4 s of A's death, or on an empty disk, or an arbiter is down or restarts meanwhile. On only three machines the arbiters are on B's own, so B survives a restart but not a reboot.

## Why no design is safe

The rule for eras goes by the stores and metas that the recovered cluster knows. So it misses a pledge whose arbiters joined after the forced disks were copied.
`TestARestartBesideALostMetaLooksLikeAnUndoneRecovery` plays that. With pledges it failed at the first try: the ended era was served, and a confirmed directory gave ENOENT. No seed below had found it.

Let W be the nodes, beside C, on whose word B may start. Compare two histories:

1. A is dead, and B restarts.
2. C and W are cut off, and keep running. An operator forces A and B, and the new era confirms changes. B is then put back on its disk of history 1, and reaches only C and W.

B, C and W see the same in both. To serve in the first and not in the second, a forced recovery must wait until it has reached one of C and W. But its disks may be older than all of them:
stores join, and a spare may have taken C's seat. These repairs were weighed:

| Repair | Why not |
|---|---|
| Every seat must answer before an era begins | The forced disks may name C's predecessor. A recovery would also wait where it works today. |
| Only a cluster's first stores arbitrate | They are replaced in time, and a backup can be restored on none of them. |
| A pledge lapses, and a forced recovery waits that long | C cannot tell for how long its virtual machine was paused. |
| Tell operators to stop C before they force | Today an operator who wrongly takes C for dead loses nothing by one old disk later. That would weaken B13. |

The wait loses nothing, an empty meta ends it without a fence, and a crew of five never meets it. So we kept the wait and the advice.

## The evidence that was not enough

| Run | Result |
|---|---|
| `TestRandomFaultsWithPledges`: old and empty disks, partitions, power cuts, restarted arbiters | 400 seeds passed |
| The whole system: `TestPledges`, which restarts metas beside an absent one | 100 seeds passed |
| `TestFaults`, `TestGrowth`, `TestRecoveries`, `TestBackups` | 200, 40, 30 and 8 seeds passed |
| `realmfs torture --rounds hard-case,storm,hard-case,leaders,forced-recovery` | 7 pledges, no violation |

Eleven bugs were planted in the code, one at a time. The directed tests of `pledge_test.go` found ten. They missed a run that starts with both others and withdraws nothing,
because C voided the pledge by chance as it freed itself. That test now cuts the arbiters off, and finds it. 24 seeds of random faults found only the two that concern the arbiters, so the seeds alone show little.
Two more, in the rule for eras, were found by `TestAPledgeDoesNotOutlastAForcedRecovery`.
The model in `pledge_model_test.go` has 216,556 states. It is safe, and unsafe without any one of seven rules. It has no seats and no eras.
