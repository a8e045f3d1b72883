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

## The first runs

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
  An unlock now gives that up; [the rest of the bug](fixed/bug-change-waits-for-a-mapped-files-writer.md) is open.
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

## The check of the faster mount, pins and backups

Again somebody who wrote none of the product's code made it, on one machine. A cluster had two to six cores, where the check asks for eight.
The first nine runs shared a busy disk, and the later ones had their disks' images in memory. So the slow calls say little about a quiet farm, and no older commit was run beside them.

"Commit" is that of the product, which was built with the check's newest scenarios. The two runs of 3c8d73e also had 60115b3, for pins. "Full" is `--tls --operator --harsh --crowds`.
A walk is the reading or removal of a whole tree. A reset is that of the container's mount after a fence. S38, O27 and N1 are named by their cause: the judge's rules were `errors`, `recovery`, P3 and P5.

| Commit | Seed | Options | Rounds | Leases | Faults | Snapshots | Broke | How |
|---|--:|---|---|---|--:|--:|---|---|
| e275487 | 476557993 | wide scenarios | storm, blackout, storm, hard-case, storm, flapping | Yes | 43 | 232 | None |  |
| e275487 | 113940437 | wide scenarios | storm, blackout, storm, hard-case, storm, flapping | No | 42 | 137 | None |  |
| e275487 | 591053998 | full wide scenarios disk-cache | storm, grey, blackout, hard-case, early-mount, new-shard | Yes | 46 | 244 | None |  |
| e275487 | 219128400 | full wide scenarios | clients, wake | No | 15 | 108 | Y2 Y3 | slow walks, up to 13 s; a reset |
| e275487 | 890002311 | full wide scenarios | sick, rolling | Yes | 11 | 333 | B8 Y2 | slow walks, up to 14 s; slow single calls, up to 79 s |
| 3c8d73e | 296968341 | tasks | leaders, wake, backups | Yes | 39 | 245 | None | a false alarm: the check expected `stored_bytes` to equal `backup_bytes` |
| e275487 | 298510476 | full scenarios | flood, full-newcomers, slow-links | No | 3 | 428 | O3 Y1 Y2 | slow walks, up to 34 s |
| 3c8d73e | 346131417 | tasks wide scenarios | leaders, storm, wake, backups | No, stopped clocks | 48 | 270 | B8 S38 V9 Y2 Y3 | a mixed take called safe; an unrelated task failed; a task held a disk of the rig, so a store could not start; slow walks, up to 27 s; slow single calls, up to 8 s; a reset |
| 3c8d73e | 8205974 | full wide scenarios | hung-reads, bad-sector | Yes | 2 | 470 | Y2 | slow walks, up to 13 s; slow single calls, up to 8 s |
| ba61cab | 309585816 | wide scenarios | long-outage, flapping | No | 3 | 233 | O3 Y1 | slow walks, up to 20 s |
| ba61cab | 707238211 | tasks | leaders, wake, backups, clients | Yes | 47 | 446 | O27 S38 | 4 unrelated tasks failed; the restored cluster claimed a loss |
| ba61cab | 194376657 | full wide scenarios | long-storm, fences, full | Yes | 55 | 377 | Y3 | a reset |
| ba61cab | 841797009 | full wide scenarios metas 6 | one-crew, forced-recovery, crew-outage | No | 5 | 105 | Y2 Y3 | slow walks, up to 13 s; a reset |
| ba61cab | 703043679 | full wide scenarios metas 4 | drain, meta-drain, stuck-drain | Yes | 20 | 276 | None |  |
| ba61cab | 684525725 | full scenarios | hung-store | No | 1 | 285 | O3 Y1 | slow walks, up to 24 s |
| ba61cab | 843869578 |  | storm, backups | Yes | 27 | 230 | None |  |
| 49fa617 | 461261732 | tasks scenarios | leaders, wake, backups | No, stopped clocks | 42 | 189 | O27 S38 | 2 unrelated tasks failed; the restored cluster claimed a loss |
| 49fa617 | 268270674 | tasks | leaders, wake, backups, storm | Yes | 57 | 432 | O27 S38 | 3 unrelated tasks failed; the restored cluster claimed a loss |
| 49fa617 | 922688531 | full wide scenarios | sick, rolling | Yes | 11 | 383 | Y2 | slow walks, up to 9 s; slow single calls, up to 8 s |
| 49fa617 | 132103337 | full wide scenarios disk-cache | storm, grey, blackout, hard-case, early-mount, new-shard | No | 42 | 210 | O3 Y1 Y2 | slow walks, up to 40 s |
| 49fa617 | 978689618 | full wide scenarios | leaders, fences, full, wake | No | 37 | 111 | Y2 Y3 | interrupted; slow walks, up to 12 s; a reset |
| 49fa617 | 583737906 | full scenarios | flood, full-newcomers, slow-links | Yes | 1 | 740 | None | interrupted in `flood` |
| fbb5a91 | 554453472 | tasks wide | leaders, storm, leaders, blackout | No, stopped clocks | 62 | 233 | S38 | 5 unrelated tasks failed |
| fbb5a91 | 861230984 | full wide scenarios | hung-reads, bad-sector | No | 2 | 249 | O3 Y1 Y2 | slow walks, up to 26 s |
| fbb5a91 | 777263010 | wide scenarios | long-outage, flapping | Yes | 3 | 379 | None |  |
| fbb5a91 | 88593473 | full scenarios | hung-store | Yes | 1 | 208 | None |  |
| a23b2b3 | 383731396 | tasks light | leaders, wake, storm, leaders, fences | Yes | 80 | 192 | Y3 | a reset |
| a23b2b3 | 643404893 | tasks | leaders, wake, backups, forced-recovery, backups | Yes | 56 | 285 | None |  |
| a23b2b3 | 325205335 | tasks light | leaders, wake, storm, leaders, fences | No, stopped clocks | 85 | 122 | None |  |
| a23b2b3 | 98792342 | tasks light | fences, fences, wake, fences | Yes | 37 | 67 | Y3 | a reset |
| 507616e | 450709064 | full scenarios tasks | slow-links, full-newcomers, sick | Yes | 4 | 589 | Y2 | slow walks, up to 6 s |
| 507616e | 536895194 | full wide scenarios tasks | clients, wake | Yes | 14 | 311 | N1 Y2 | 2 tasks lost their pinned directories; slow walks, up to 6 s |
| d4f31c0 | 62878590 | tasks light | leaders, storm, leaders, wake | Yes | 63 | 122 | None |  |
| d4f31c0 | 529714772 | wide scenarios tasks | leaders, storm, blackout, hard-case, backups | Yes | 55 | 300 | None |  |
| d4f31c0 | 350983083 | wide scenarios tasks | leaders, storm, blackout, hard-case, backups | No | 51 | 197 | None |  |
| d4f31c0 | 835397970 | tasks light | leaders, storm, leaders, wake | No, stopped clocks | 70 | 142 | None |  |
| d4f31c0 | 904123115 | wide scenarios tasks | clients, leaders, wake | No, stopped clocks | 39 | 222 | V9 Y2 | a mixed take called safe; slow walks, up to 5 s |
| d4f31c0 | 284650482 | full wide scenarios tasks disk-cache | grey, early-mount, new-shard, fences, rolling | Yes | 39 | 274 | Y2 Y3 | slow walks, up to 17 s; a reset |
| d4f31c0 | 430214864 | wide scenarios tasks metas 4 | drain, meta-drain, full | No | 21 | 115 | S38 | EIO for ESTALE under a rollback |
| d4f31c0 | 957709744 | wide scenarios tasks metas 6 | forced-recovery, crew-outage, long-storm | Yes | 44 | 288 | N1 Y3 | a task lost its pinned directory; a reset |
| d4f31c0 | 683438163 | tasks light | clients, wake | Yes | 11 | 41 | None |  |
| d4f31c0 | 110900312 | full wide scenarios tasks | clients, wake | Yes | 17 | 299 | None |  |

That is 42 runs with 1,351 faults and 11,119 snapshots. None had a stale read, a lost write or changed bytes in a snapshot.
No final reading took two minutes any more, so Y5 now counts as held.

Two more runs had d4f31c0 with the pruner's fix, and the options and rounds of the two in which tasks had lost their directories. No task did.
Seed 524870661 had four slow walks, of under 8 s (Y2), and seed 398554828 a reset (Y3).

### What they found

- **Pinned tasks on busy mounts lost their directories** after 30 to 50 s (N1). A direct case shows how: a task sleeps while thousands of other files are listed, on a mount with `--cache 16MiB`.
  It was killed after 10 s. The pruner of inodes took a view's made-up mount point for a removed directory, and had the kernel drop it. It now spares made-up names (`TestPruningSparesTheNamesOfViews`), and the direct case passes. No run above has the fix.
- **A mapped writer got EIO, and not ESTALE** (S38), from a rollback during which its mount was cut off for 0.8 s. It happened once, and the cause is not known.
- **A rollback failed pinned tasks in other trees** (S38), since any lost write on a mount failed all its tasks. Fixed in 463da76.
- **A flawless restore claimed to have lost snapshots** (O27), and stayed unhealthy. They were pins of removed directories. Fixed there too.
- **`backup_bytes` was up to 1.9 times all that the stores held.** By the code, it adds up versions, which can share blocks. It is now documented as an upper estimate.
- **A mixed take was called safe** (V9) in two runs with stopped clocks. The second take probably got an older mtime than the first. That is now a documented limit.
- **Walks are still slow without read leases** (Y1, Y2), most of all through the container's mount. With leases, one reading of `../notes` in a moved directory took 8 s.
- In `flood`, writes waited up to 95 s for their ENOSPC, which no rule forbids.

### What was wrong in the new check

- A pinned task copies the mount table, and so kept a disk alive whose power had been cut. The disks are now on a shared mount.
- It demanded that `stored_bytes` equal `backup_bytes` before a restore. It now waits for the trim, and looks for leaks after the backup has expired.
- Four of its seven planted bugs were missed at first, or caught only by another rule. All seven have since been caught by their own, once each.

| Planted bug | Why it was missed | What changed |
|---|---|---|
| `pin-misses-a-link` | The patch had landed in a loop for files with many links. | The patch |
| `backup-keeps-no-data` | It showed only as a cluster that did not heal. | That now counts against O27 too. |
| `kept-lease-is-forgotten`, twice, and a forerunner | Older rules caught it, but the new scenario did so only without the other load. Its changes were probably too slow to count as a run. | `--light` |
| `pin-hides-lost-writes`, five times | Faults seldom met a task, and then its own write failed. | Each mount always has one, and it ignores EIO. |

### Other checks

| What | Commit | Result |
|---|---|---|
| pjdfstest, fsx and fsstress, also beside snapshots and kills | 3c8d73e without leases, a23b2b3 with them | Each time 8,798 of 8,798 passed, with no error in 55,800 operations of fsx and 3,840 of fsstress. |
| 28 outside scripts of cases from the field | The same | 26 passed each time. The stuck container and the two metas that wait for a third failed, as before. |
| Older planted bugs of `torture` | fbb5a91 | 8 of 26 were run. Caught by their own rule: `audit-forgets-at-restart`, `schedules-stop-at-failover`, `r16-copies-are-not-counted`, `r16-leases-survive`, `store-never-clones`, `p4-store-does-not-sync`, `quotas-miss-moves`, `revocation-spares-connections`. |

This check ran no seeds of the simulations, and none of their planted bugs.

## The check of fences without a reset, coding, sites and upgrades

Somebody who wrote none of the product's code made it. Each cluster had six cores, and the whole test suite ran on the machine's others and on the same disk.
Every seed was drawn at random, and every run is here. Each played its rounds once, with `--duration 0`.

| Commit | Seed | Options | Rounds | Leases | Faults | Snapshots | Broke | How |
|---|--:|---|---|---|--:|--:|---|---|
| dc3e3e03 | 418947024 | tasks light scenarios tls | fences, leaders, wake, fences | Yes | 43 | 133 | None | |
| dc3e3e03 | 509166583 | erasure wide | storm, full, blackout, hard-case | Yes | 16 | 371 | None | |
| dc3e3e03 | 771368514 | wide scenarios tls | leaders, storm, leaders | No | 67 | 237 | None | |
| dc3e3e03 | 547550949 | site wide | leaders, storm, wake | Yes | 39 | 214 | S18 | ESTALE for `../notes` |
| dc3e3e03 | 604346838 | kernel-cache wide scenarios tasks | leaders, wake, fences, storm | Yes | 50 | 295 | None | |
| dc3e3e03 | 899537859 | old-release | upgrade | Yes | 36 | 368 | None | |
| dc3e3e03 | 506807314 | metas 6 tasks wide crowds | forced-recovery, crew-outage, backups | Yes | 20 | 216 | Y2 | two reviews of frames waited 5.2 and 5.4 s with no fault |
| dc3e3e03 | 352144327 | erasure tasks | fences, full, drain | No | 21 | 131 | None | |
| bb65462b | 414286136 | light tasks scenarios kernel-cache tls | leaders, wake, fences, storm | Yes | 56 | 101 | None | |
| bb65462b | 142929312 | light tasks scenarios | clients, wake, leaders | Yes | 42 | 113 | None | |
| bb65462b | 153492917 | light tasks old-release | upgrade-kills | No | 38 | 86 | None | |
| bb65462b | 317291804 | light tasks scenarios erasure | forced-recovery, blackout, backups | Yes | 16 | 42 | None | |
| bb65462b | 4299289 | light tasks scenarios site erasure tls | leaders, fences, storm | Yes | 46 | 110 | None | |
| bb65462b | 87726547 | light tasks scenarios | fences, leaders, full, wake, fences | No | 56 | 76 | None | |
| bb65462b | 613499369 | light tasks scenarios tls operator harsh metas 4 | grey, rolling, early-mount, new-shard, meta-drain | Yes | 47 | 111 | None | |
| bb65462b | 521856492 | light tasks scenarios erasure | flapping, sick, stuck-drain, long-storm | Yes | 55 | 233 | None | |
| bb65462b | 121697061 | light tasks scenarios metas 6 | one-crew, slow-links, forced-recovery | No | 5 | 140 | None | |
| bb65462b | 354273545 | light tasks scenarios erasure | long-outage | Yes | 2 | 185 | None | |
| bb65462b | 586133927 | light tasks scenarios wide | leaders, leaders, hard-case, wake | Yes | 57 | 140 | None | |
| bb65462b | 625051966 | light tasks scenarios erasure | hung-reads, bad-sector, hard-case | No | 4 | 171 | None | |
| bb65462b | 743737982 | light tasks scenarios wide kernel-cache | clients, leaders, full | Yes | 35 | 132 | None | |

`flood`, `hung-store` and `full-newcomers` were not played. In the first failed run, a distant mount took 16 s to open `../notes` in a moved directory, and gave ESTALE. Its log shows [the open bug](fixed/bug-mount-dotdot-acts-in-old-parent.md), which needs no cache.

`torture` makes no ACL, punch or unnamed file. A throwaway script did, on two mounts beside 16 kills and pauses (seed 434318259), and also checked P2 for creates and renames whose names others look up.
Its 5,068 answers were right. But its worker for punches died of a mistake in the script, so that run failed and says nothing of those.
Mended, it got 4,941 right answers from bb65462b beside 16 faults, 1,149 of them about punches (seed 790562341). Both runs had read leases.

### The seven bugs that became limits

All of them still count against their promises in [reliability.md](../docs/reliability.md). These verdicts are from reading their entries, and not the kernel.

| Bug | Is it a limit? |
|---|---|
| `check-read-beside-overwrite-gives-zeros` | Yes: the race is inside the kernel. It still gives wrong bytes without an error. |
| `append-and-copy-wait-for-each-other` | Yes. What is left is a delay and an error. |
| `mount-callers-hang-without-the-guard` | Yes. No process is left that could act. |
| `write-back-saves-part-of-a-waiting-write` | Yes: S5 and B8 conflict there. Only a short stall has a test. |
| `mount-write-cut-in-half` | Yes for `RWF_SYNC`. For a stalled source, the patience is a choice. The file is marked as unfinished, and a test shows that. |
| `change-waits-for-a-mapped-files-writer` | **A trade-off.** Its entry names a fix, a lease for each mapped page, and rejects it for its cost. It breaks B6, which the brief demands. It stays under "Limits" only because no marked test shows what is left. |
| `mount-append-goes-to-wrong-place` | **No.** The offset is one, but the overwriting of confirmed bytes is a choice. It is an open bug again. |

The heading of the limits said that they are no bugs, and that no file system could do better. It now admits trade-offs.

### Two bugs that were closed

- **`launch-stalls-saves`:** the cause that it names is fixed, and the savers' p99 beside 3,000 sessions fell from 6.4 s to 157 ms. The symptom is not.
  Beside 300 mounts it was 3 to 5 s, no better than without priorities. No call to a server was slow there, so the shared kernel is a fair guess, but only separate machines can prove it.
  The collapse under probes, a p99 of 40 s and three lost sessions have no such excuse. They are now a known issue, with no test yet, and A17 is broken.
- **`paced-calls-starve`:** only small lookups on a meta with time to spare have changed. T5 is about frames, and file data is paced as before.
  The run of 30 mounts that broke it was not repeated, and the check's four mounts never showed it. T5 is broken until that run passes.

O5 is broken again too: `status` is silent about a store that under a tenth of the mounts cannot call, and a limit counts as a breach. The page's counts had also fallen behind its rows.

### By reading

`mount/begun.go`, `writelog/overtake.go` and `shard/lookup_in_term.go` were read once, with no finding.
The list of promises lacked S55 to S58, A16, A17, T16, T17, N6 and C1 to C5.

## When each limit came

This table was in docs/promises.md, which now has the limits without their history.
A **†** marks a limit that was added, or a promise that was weakened, after a run or a test had failed on it. A **‡** marks one that was added
after the promise was first written, with a change of design.

| On | Limit | Source |
|---|---|---|
| B1 B3 | A store through a mapping counts as issued only when the kernel passes it on, so later writes can overtake it. | semantics |
| B3 | A `write()` of over 32 MiB may be cut. So may one whose next piece is held up for 1 s or 100 ms, a `writev` of small buffers, and ‡ a `pwritev2` with `RWF_SYNC` (d818177). | semantics |
| B3 | ‡ A snapshot may hold B's write without A's earlier one, if A told B by other means (e5a7224). | semantics |
| B4 | A forced recovery deletes snapshots of which a part is lost, even held ones. A supervisor can destroy any. | operations, security |
| B4 | Given-up versions stay in snapshots and give EIO. | operations |
| B5 | A commit waits for two copies, not three. Losses beyond one replica, torn sectors and changes on the wire are not checked. | architecture, reliability |
| B5 | Of three metas, one that restarts needs both others, so one loss and one restart stop the cluster until it is forced. | operations |
| B6 | Snapshots wait while a rollback switches names, those below it for all of it, and a rollback waits for clients (‡ e9d3e34, bbb8870). | semantics |
| B6 | † Removing a tree broke the 5 s limit beside a cut-off mount, and the final reading its two minutes. Both were left open (6e05303). | README, reliability |
| B7 | † A client that ignores a recall is not fenced while it may need a store that is down (R14). Only time in which the servers work counts. | semantics, architecture |
| B7 | A fenced client may open a new session. It loses its nameless open files (the judge was † loosened for that, b401bd0). | security, semantics |
| B8 B11 | † Trimming a removed deep tree holds up a shard's commits (952cb63). The start of a rollback and changes to files with many links are not bounded either. | security |
| B8 | † Saves and snapshots stall for seconds when 4,000 mounts start a job, and three runs at scale failed the checker's limits. | scale |
| B12 | ‡ A mount whose clocks stop while it is paused reads old names for 0.5 s (bbb8870). Such a meta gives old answers for 0.1 s (f52451c). | semantics |
| B12 | Open descriptors, directories' times and link counts, and the top's attributes lag by 1 s. ‡ Mappings, `sendfile` and `splice` lag until an open or a lock (291190c). | semantics |
| B12 | ‡ In a directory that another client has moved, `getcwd` and `..` are old, and renames may fail wrongly (bbb8870). | semantics |
| B12 | † `link` may give ENOENT if its source is replaced during the call (38a6c0c, narrowed in a116f80). | semantics |
| B12 | † A call under way as its mount dies may get EIO and still take effect (a72e07e). † Callers can hang if the guard dies too (2a55b0e, narrowed in d818177). | semantics |
| B12 | † A rollback or a clone that reports EIO or is interrupted may have happened. Its id makes it safe to repeat. | semantics |
| B12 | ‡ In a container any signal ends a stalled `fsync` or lock with EINTR, and a killed caller waits for the servers (bbb8870). | semantics |
| B12 | A quota is overshot by several mounts, ‡ without limit through holes (5e71a72), and after a change of leader. | semantics |
| B12 | A node that is cut off goes on serving a revoked credential. A permit never expires. | security |
| B12 | ‡ With `--kernel-cache`, a call after a pause can see old names, attributes or bytes for about 0.1 s, or zeros beyond a file's old end. | kernel-cache |
| B13 | Old disks in all members of a crew may go unnoticed: "Do not rely on it" (f21b414). | operations |
| B14 | A forced recovery loses what only the missing metas held, and files may go back to data that is gone. | operations |
| B14 | ‡ If a forced recovery forgets a stripe and one of its stores is lost too, so is that store's object, however old. | erasure-coding |
| B14 | † An `RWF_APPEND` that the mount cannot see can overwrite another mount's bytes, if the file was empty when it was opened. | known-issues |
| B14 | Mappings on two mounts overwrite each other by whole pages, also bytes that the other had confirmed. | semantics |
| B14 | † Accepted writes are lost after 90 s if another program fills the disks (e9f0440; the room that is kept was narrowed in 47deaad). | semantics |
| B14 | † A store through a mapping is lost on a full cluster, and ENOSPC comes late (6eb3625). | semantics |
| B14 | † A write that comes too late for a rollback is in neither the live tree nor the undo (85355bb, narrowed in e9d3e34). | semantics |
| all | Without TLS everybody is an administrator. With it, servers are trusted, and a client can fill the disks and slow others down. | README, security |
