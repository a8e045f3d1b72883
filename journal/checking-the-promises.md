# One command for the check of the promises

## The problem

[The check before](campaigns.md#the-check-of-5028421-to-ca0e63a) was a hundred hand-picked commands, and its table was too kind. A run with a violation counted for no promise, so it
could break none. Broken time limits got no verdict. Named rounds were drawn from a deck, and were often not dealt. And 42 of the 99 promises that
held rested on scripts outside the repository, so nobody could repeat their check.

## The options

| Option | Judgement |
|---|---|
| Bring in the second, black-box recorder | 1,800 lines with a rig of their own, and a rule that excuses slow calls near two faults, which once hid 1,766 calls of over 20 s. No. |
| A model and a judge for each new promise | That is how the older workloads go, at 100 to 400 lines each. Too much for promises whose answers are known beforehand. |
| Scenarios: a fixed series of calls, each through a random mount and recorded with its right answers | Chosen. One takes 10 to 35 lines, and shares the faults and the rules for errors and delays. Its expectations are in the load, so an old record cannot be judged by new ones. |

`realmfs torture check` plays every round once with read leases and once without. Each violation names the promises that it breaks, and one breaks a promise.
Where a rule cannot tell which of its promises failed, all count as broken. The reset that a container's mount needs after a fence was silent; it now breaks Y3.

A scenario that holds a file open waits only a second for another mount. Otherwise a fence would leave its mount refusing changes for as long as the other is paused.

## The runs

Somebody who wrote none of the product's code made them, on one machine. Each cluster had eight cores to itself, but shared the disk, and the machine's load was up to 160.
The last two digits of a seed give the run's place in the plan, and so its options. The three runs of the last commit were chosen by hand: they have `--wide --scenarios`, and the first two also `--tls --operator --harsh`.

**There was no time for the whole plan.** `hung-store`, `long-outage`, `flapping`, `flood`, `full-newcomers`, `slow-links`, `hung-reads` and `bad-sector` were not played.

| Commit | Seed | Rounds | Leases | Faults | Snapshots | Broke | How |
|---|--:|---|---|--:|--:|---|---|
| 4ac6327 | 693234318 | storm, grey, blackout, hard-case, early-mount, new-shard | Yes | 51 | 648 | B3 S5 S46 V9 Y2 | torn `writev` from the container, before the marker; three mixed takes called safe; false alarms of the load; 2 slow walks of trees, up to 6 s |
| 4ac6327 | 693234319 | storm, grey, blackout, hard-case, early-mount, new-shard | No | 40 | 151 | B3 S5 S46 | torn `writev`; false alarms of the load; interrupted |
| 963d788 | 52762904 | clients, wake | Yes | 13 | 478 | V9 | a mixed take called safe; a false alarm of the load |
| 963d788 | 52762905 | clients, wake | No | 14 | 220 | V9 Y2 | a mixed take called safe; a rename took 26 s; 9 slow walks of trees, up to 8 s |
| dff05eb | 728532210 | one-crew, forced-recovery, crew-outage | Yes | 5 | 321 | Y3 | a reset |
| dff05eb | 728532211 | one-crew, forced-recovery, crew-outage | No | 5 | 125 | Y2 Y3 | 13 slow walks of trees, up to 11 s; a reset |
| dff05eb | 637027016 | long-storm, fences, full | Yes | 62 | 343 | None | |
| dff05eb | 637027017 | long-storm, fences, full | No | 60 | 155 | V9 Y2 Y5 | a mixed take called safe; the final reading took over two minutes; 7 slow walks of trees, up to 15 s |
| dff05eb | 198602618 | storm, grey, blackout, hard-case, early-mount, new-shard | Yes | 35 | 247 | None | |
| dff05eb | 198602619 | storm, grey, blackout, hard-case, early-mount, new-shard | No | 42 | 152 | Y2 | interrupted in the final reading; 4 slow walks of trees, up to 16 s |
| d2f6e71 | 910325412 | drain, meta-drain, stuck-drain | Yes | 20 | 316 | None | |
| d2f6e71 | 910325413 | drain, meta-drain, stuck-drain | No | 20 | 186 | Y2 | one slow walk of a tree, 6 s |
| d2f6e71 | 173537914 | sick, rolling | Yes | 11 | 620 | Y2 | 2 slow walks of trees, up to 15 s |
| d2f6e71 | 173537915 | sick, rolling | No | 11 | 221 | Y2 Y5 | 15 slow walks of trees, up to 16 s |
| c79ef44 | 173213068 | storm, blackout, hard-case, fences | No | 27 | 161 | Y2 | 2 slow walks of trees, up to 6 s |
| c79ef44 | 55934624 | clients, blackout, storm | Yes | 26 | 529 | Y3 | a reset |
| c79ef44 | 178847059 | forced-recovery, grey, blackout (no TLS) | No | 19 | 80 | Y3 | a reset; interrupted in the final reading |

A first trial of the scenarios (4ac6327, seed 1300001, 34 faults) had only three false alarms. The load caused two kinds, both mended: a user was sent into
a directory of mode 700, and the walk for a quota entered a symbolic link. They are left out of "Broke".

## What they found

- **A snapshot from the middle of a first take hid half a second take** (V9). That needed no fault, and is fixed.
- **So did a fence just after the close of a frame** that was later the last to be rewritten. Only the newest frame was asked whether it had replaced a whole one. Now every late one is.
- **A whole mount stood still for 26 s** (Y2) after a mapped write under a lock, because the lock's last holder was cut off with an idle write lease.
  An unlock now gives that up; [the rest of the bug](bug-change-waits-for-a-mapped-files-writer.md) is open.
- **Without read leases, walking a tree often takes over 5 s** (Y2). The judge counts a walk as one call, and each step of a path asks a server.
- **The container's mount needs a reset** after some fences (Y3).

## Other checks

| What | Commit | Result |
|---|---|---|
| pjdfstest, fsx and fsstress, also beside snapshots and kills | 49492c5 | 8,798 of 8,798 passed. No error in 186,000 operations of fsx and 12,800 of fsstress. |
| The outside recorder, for 40 s each: libraries with leases and split leaders; frames of up to 100 MiB with power cuts; hot files on 12 stores; a user's mounts without leases | 6f3aba2, then d2f6e71 | Seeds 32693583, 12753018, 2378914 and 1483120 had 57 faults, 510 snapshots, no violation, and no call of 10 s. Three earlier tries never got a cluster, since its rig did not request the founding. |
| Planted bugs of `torture` | 49492c5 to 6c4730c | 14 of 26 were run to the end, and 13 caught by their own rule. `p1-snapshot-takes-effect-late` showed only as `names`, on crowded cores. |
| 28 outside scripts of cases from the field | 963d788 and 6c4730c | 25 passed each time. The stuck container and the two metas that wait for a third failed both times. The path of a running program failed the first time, and is fixed. The second time, a new mount kept its caller's directory busy, as it did in 2 of 12 repeats at c79ef44. |

The planted bugs of the simulation were not run, and nothing was run with faults of clocks or on separate machines.
