# A check of level 4

A model that had written none of realmfs had an hour, and five cores of a 32-core machine whose load was mostly 70 to 150. Other programs used those cores too.
[reliability.md](../docs/reliability.md) has the verdict on each promise. "Before" below is 0143481b. "Fixed" has at least the fix of the one bug, and "merged" also the other fixes of that hour and the listings that are asked ahead.

## The promises

The README, semantics.md, takes.md and pin.md were read against docs/promises.md. It lacked nine: S73, S74, N14 to N16 and TK10 to TK13.
The chief gap was N14: nothing said that listings which come through stores and caches are right, or that a deletion ends them.

## What `realmfs torture` does not reach

| Gap | What was done |
|---|---|
| It runs no take, and never calls the Go library. | A second check, `internal/lab/faults/testdata/blackbox`, has its own rig, load and judge. |
| It has six stores, and proxies begin at ten. | That check ran with twelve. |
| It compares the metas only after an upgrade has ended. | That one also does while the releases are mixed. Both caught the planted difference. |
| A round of `clients` alone judged no writer that woke after a fence (B7). | A run with `wake` judged two. |
| After a loss it waits out limits of two minutes, so a planted bug can take five. | Nothing. That is why some were not tried. |

A new scenario of torture would have shared its judge, but that has no notion of a take. A second judge also shares none of the first one's mistakes.

## The bug

In the new check's first run, with no faults, one sound task of 77 failed with "partly written by somebody else". It had had its frame to itself.
After a step across shards, a client made a stand-in for the file's record, and that kept the old stamp. So the reverse had to be possible too.
A directed script showed it: in 4 of 8 shots, a take was safe with an outsider's bytes in a frame. Without writes to another shard it was 0 of 8.
Another developer [fixed it](fixed/bug-step-across-shards-hides-a-writer.md). The script then gave 0 of 8.

It was found only because the judge demands that sound tasks succeed. No run under faults ever showed the wrong acceptance itself.

## What the check missed

Two more wrong answers were in the code that passed, and others found them in the same hour. No run above had the second one's fix.
A second reader showed that [an open directory which a rollback takes away lists as empty](fixed/bug-rolled-away-directory-lists-as-empty.md) (S35). A test that failed now and then showed that [a truncation could pass a mapped store](fixed/bug-truncation-passes-a-store-after-a-rise.md) (B3, S60).
That reader also showed that a task can copy an old frame out of `.snap` on purpose, so TK10 says less than takes.md first did.

## Every run

`realmfs torture --duration 0`. "Light" is `--light --scenarios`. None had a violation. The wait is the longest that counted against the limit of 5 s.

| Code | Options | Rounds | Seed | Faults | Snapshots | Wait, s | Load |
|---|---|---|--:|--:|--:|--:|--:|
| Before | Light, from bd3f0ca6 | upgrade | 1 | 36 | 121 | 1.2 | 72 |
| Before | Light, from bd3f0ca6 | upgrade-kills | 1 | 38 | 127 | 1.1 | 85 |
| Before | Light, TLS, tasks, no leases | blackout, storm, hard-case, leaders | 101 | 44 | 90 | 1.6 | 110 |
| Before | Crowds, wide, no leases | blackout, storm, blackout | 102 | 14 | 158 | 2.0 | 153 |
| Fixed | Light, TLS, tasks, no leases | blackout, storm, hard-case, leaders | 28421 | 45 | 100 | 1.7 | 85 |
| Fixed | Light, features, tasks | wake, fences, storm | 28421 | 31 | 96 | 2.0 | 103 |
| Merged | Crowds, wide, no leases | blackout, storm, blackout | 27413 | 14 | 132 | 4.8 | 114 |
| Merged | No leases | clients | 27413 | 10 | 175 | 2.4 | 117 |
| Merged | Light, TLS, operator, harsh, 4 metas | drain, grey, meta-drain, early-mount, backups | 103 | 48 | 101 | 0.7 | 106 |
| Merged | Light, site, erasure, disk cache, tasks | storm, remount-faults, forced-recovery | 104 | 50 | 94 | 2.0 | 97 |
| Merged | No leases | wake, clients, wake | 105 | 16 | 353 | 3.0 | 87 |
| Merged | Light, from bd3f0ca6 | upgrade | 18539 | 36 | 107 | 1.1 | 57 |
| Merged | Light, from bd3f0ca6 | upgrade-kills | 18539 | 38 | 107 | 0.2 | 37 |

The black-box check. Its load was made stricter after the fifth run and the sixth, as the planted bugs below tell.

| Code | Options | Seed | Faults | Steps | Readings | Tasks | Outcome |
|---|---|--:|--:|--:|--:|--:|---|
| Before | Only the last blackout | 1 | 1 | 7,882 | 379 | 77 | **Failed:** the bug. The load had also used one snapshot's name twice. |
| Before | | 2 | 12 | 21,123 | 1,149 | 236 | Passed |
| Fixed | TLS, from bd3f0ca6 | 3 | 35 | 19,944 | 952 | 113 | **Failed:** the load gave the old `pin` the option `--strict`, which it lacks. All 197 violations were that. |
| Fixed | TLS, 12 stores, a fence | 4 | 13 | 20,612 | 907 | 143 | Passed |
| Fixed | TLS, from bd3f0ca6, without that option | 3 | 35 | 20,961 | 910 | 62 | Passed |
| Fixed | 12 stores that swap, cut or damage one pointer or blob in 20; leases | 5 | 9 | 6,831 | 724 | 76 | Passed |
| Merged | TLS, 12 stores, a fence | 21806 | 13 | 19,045 | 1,966 | 223 | Passed |
| Merged | TLS, from bd3f0ca6 | 14392 | 39 | 30,518 | 3,309 | 180 | Passed |
| Merged | Leases | 14392 | 12 | 9,415 | 709 | 85 | Passed |
| Merged | TLS, from bd3f0ca6 | 19194 | 32 | 15,194 | 1,451 | 81 | Passed. At a load of 145, with four clusters on the five cores, one tree took 80 s to read. |

`blackbox/directed.py` has 82 checks of takes without faults. Before the fix 5 fail, and after it none, in three runs. A draft had 81, with the same outcome.
A tidier draft passed before the fix too, since it wrote to the frame first and to the other shards second. So that order matters.

**The brief's three failures** were tried only in small: `realmfs farm` with TLS, 12 stores and 40 clients, on the fixed code, at a load of 85 to 120. It had no violation.
A burst of 2,000 snapshots took 1.9 s, and held up a save for 1.5 s at most. The first saves after a snapshot of the whole farm took 35 ms at most.
Beside a client that was paused until its fence, snapshots took 28 ms at most. That says nothing of 4,000 clients: [scale.md](../docs/scale.md) has such runs, which were not repeated.

## After the last fix

Ten runs were repeated on the final product, once each, with seed 13327, five at a time on 32 cores. All passed.
Six were of `realmfs torture`, with 169 faults and 995 snapshots: power cuts under full load and with TLS and pins, fences, silent clients, and `upgrade` and `upgrade-kills` from bd3f0ca6.
Three were of the black-box check, with proxies and TLS, with leases, and through an upgrade. The last was the 82 directed checks of takes.

pjdfstest (8,798 tests), fsx (930,000 operations, a third beside snapshots and a third beside killed servers) and fsstress passed on a build that lacked only the fix of the truncation.

## Planted bugs

| Part | Patch | Caught as | |
|---|---|---|---|
| Saves | fsync-does-not-wait | B1 to B3, N14 | Both through mounts and through the library |
| Saves | library-close-does-not-wait | B14, N1 | **Missed three times.** The commit mostly beats a snapshot from another mount. It was caught once the load killed the program straight after a close. |
| Takes | take-acceptance-outlasts-a-change | TK1, TK2 | |
| Takes | take-inputs-move-on | TK4 | |
| Listings | listing-of-another-snapshot | B4, N1, N14, TK4 | |
| Listings | listing-outlives-its-snapshot | N14 | **Missed once,** since the judge was content if any of a task's reads failed. Now the first must. |
| Upgrade | upgrade-ends-the-sessions | O19, S18 | By torture |
| Upgrade | upgrade-applies-new-rules-early | Y5 | Torture's `fsck` found it too. That run was first counted as a miss, since the patch named the wrong rule. |

Three of those runs, on the code before the fix, also showed the real bug, as TK6.

All 38 older patches still apply. Each of 26 was run once, with its own options.

- **Caught, 25:** p1-close-does-not-wait, p4-store-does-not-sync, store-never-clones, pin-misses-a-link, pin-hides-lost-writes, pin-goes-under-its-task, pin-hides-a-failed-read, kept-lease-is-forgotten, walk-never-ends, frames-are-not-marked, p3-trim-drops-entries, p3-only-first-link, r16-leases-survive, r16-copies-are-not-counted, punch-leaves-a-byte, rollback-leaves-an-acl, purge-overlooks-a-hold, mirror-overwrites-a-change, audit-forgets-at-restart, holds-expire, schedules-stop-at-failover, backup-keeps-no-data, new-owner-is-not-shown, p2-log-overtaken, p4-meta-trusts-its-disk.
- **Missed:** p1-snapshot-does-not-wait, with two clusters for 90 s at a load of 113. The black-box check then caught it, but only by its deletions (N14). So neither check saw a snapshot return early.
- **Not tried, for lack of time:** drain-does-not-wait, p1-loss-is-silent, p1-snapshot-takes-effect-late, p2-split-interleaved-writes, p5-fence-after-20s, p5-fence-after-55s, p5-snapshot-waits-for-writers, quotas-are-not-loaded, quotas-miss-moves, r16-reader-sees-half, r16-snapshot-holds-half, revocation-spares-connections.

## Leads

- In one upgrade, reading 343 files by way of `.snap` took up to 27 s, against 2 s after it. Three clusters shared the five cores then, and runs without an upgrade took up to 17 s. It was not followed up.
- The stand-in record copies the old one, and mends it field by field. A later field that a commit changes will be forgotten in the same way.
- Not tried: takes of ordinary users or with a render credential, editions for credentials with subtrees, a take across a mirror, and takes during a forced recovery.
