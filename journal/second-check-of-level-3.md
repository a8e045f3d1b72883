# A second independent check of the promises, at level 3

Another independent tester (a model) made these runs at 58d2ed34, beginning with the promises that [the first check](check-of-level-3.md) had not reached. Up to six clusters shared four cores. The verdicts are model-labelled, and rest on these runs alone.

- **Its own checker** records a writer's steps and the tree's digest. Each snapshot, taken on another mount, must be a state between the last confirmed and the last issued.
  It judged 7,343 steps, 1,304 reads and 391 snapshots, with none wrong. Of its checks of single promises, 475 of 493 passed. No bug was planted to test it.
- **An earlier tester's rig** (runs r, seeds 9201 to 9209), with its own judge, made the network and power cuts: 550,293 calls, under 311 faults and operators' commands.

A third tester took the promises of security, as a user with restricted credentials and with no hostile client. T2, T7, T10, T13, T14, T18 and T19 held, and T1, T9, T11, T12, T16 and T20 in part.
T6 broke by [a purge](fixed/bug-restricted-refused-purge-deletes-the-snapshots.md), and T15 for holds. Under 30 faults, all its 1,727 files were right, and each of 2,508 commands had one line in the audit.

## Runs

| Run | Result |
|---|---|
| r1 r2 r3 r5 r6 r7 r8 a1 b3 b4 f1 g1 h1 i1 | Passed. r5's calls of 74 s span two cuts of their own mount. It drew no kill of a mount. |
| r4 r9 | **Failed**: 9 and 11 errors, and one stale mapped read each, on a mount with no fault (the short-pause find). r4's lock-stale follows a write that got EIO. Its Y6 follows a purge that got EBUSY in a mirror's destination. |
| a2 | **Failed** S51 for one kind of change (a find). |
| b1 | **Failed** S19 six times (a find, measured in d1 and d1old). Then void: its harness forked with open files while the metas were dead. |
| c1 | Void for the same reason. |
| b2 | **Failed** O2 (a find, traced in d2). |
| c2 | **Failed** A20 (a find, measured in f3 and f3old). |
| c3 | **Failed** one check each of O6 and O17. The tester blames the checks: see those rows. |
| c4 | Void after its loads: the product rightly refused its restore beside running metas, and a recovery at a meta that was not waiting. |
| c5 | **Failed** O31 twice: the crew waited for an operator. Nothing changed, so it counts no breach. |
| e1 e2 | **Failed** W3 and G1 in both: see those rows. e1's N6 and G2 are void (its wrong flag). |
| f2 f2old | Void: the kernel has no `prio` qdisc, so a link for the stores alone was not tried. |
| The finds' `run` | See their READMEs. |

No second reader has seen the cases in which the tester blames its own check.

## Leads

- `snapshot purge` removed 323 files, and then stopped with EBUSY inside a mirror's destination.
- Samba's previous versions that were taken within one second can be out of order.
- The console's API for pictures decodes 2 of 5 cut frames. The page was not run.
- One meta that is restored by mistake stops its crew until an operator acts.
- Some lost files give EIO after 60 s, and not 30.
- One `hold` beside revocations gave EIO, but has a line in the audit. One mount's process outlived its `umount`.

## Evidence

The promises that are missing here were not reached.

| Id | Verdict | Evidence |
|---|---|---|
| B1 | in part | snapshots are prefixes between confirmed and issued: 16/16 (a1 b2 c2 c3 c4 c5 g1 h1); rig |
| B2 | in part | snapshots are prefixes between confirmed and issued: 16/16 (a1 b2 c2 c3 c4 c5 g1 h1); rig |
| B3 | in part | snapshots are prefixes between confirmed and issued: 16/16 (a1 b2 c2 c3 c4 c5 g1 h1); rig |
| B4 | held | snapshots and the last state read the same afterwards: 21/21 (a1 b2 c2 c3 c4 c5 g1 h1); rig |
| B5 | held | rig |
| B6 | in part | saves and snapshots beside a writer that waits for a paused client: 1/1 (b4); r5: 3 silences of 35 to 37 s and 3 of 28 to 30 s, no wrong answer or error |
| B7 | in part | after a fence write, ftruncate, fsync and close give EIO: 1/1 (i1); r5: 3 silences of 35 to 37 s and 3 of 28 to 30 s, no wrong answer or error |
| B8 | in part | rig; scale not tried |
| B9 | in part | snapshots are prefixes between confirmed and issued: 16/16 (a1 b2 c2 c3 c4 c5 g1 h1); rig |
| B10 | in part | snapshots are prefixes between confirmed and issued: 16/16 (a1 b2 c2 c3 c4 c5 g1 h1); rig |
| B11 | in part | median overwrite in ms with 0, 1 and 2,000 snapshots, and seconds to trim: 1/1 (b3); contexts not measured |
| B12 | broke | promise-short-pause-costs-another-mount-its-write (new since ced2b657; r4, r9); snapshots are prefixes between confirmed and issued: 16/16 (a1 b2 c2 c3 c4 c5 g1 h1); another mount reads each confirmed change: 16/16 (a1 b2 c2 c3 c4 c5 g1 h1) |
| B13 | in part | rig |
| B14 | in part | snapshots and the last state read the same afterwards: 21/21 (a1 b2 c2 c3 c4 c5 g1 h1); rig |
| S1 | in part | snapshots are prefixes between confirmed and issued: 16/16 (a1 b2 c2 c3 c4 c5 g1 h1); rig |
| S2 | held | snapshots are prefixes between confirmed and issued: 16/16 (a1 b2 c2 c3 c4 c5 g1 h1); rig |
| S3 | in part | snapshots are prefixes between confirmed and issued: 16/16 (a1 b2 c2 c3 c4 c5 g1 h1); rig |
| S4 | in part | --flush collects another mount's writes and stores: 1/1 (i1) |
| S5 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S6 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S7 | in part | another mount reads each confirmed change: 16/16 (a1 b2 c2 c3 c4 c5 g1 h1); a resumed holder sees the change: 6/6 (b4); rig |
| S8 | in part | rig |
| S9 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged; r4 has one lock-stale, which the rig counts after the locked write that got EIO |
| S10 | in part | rig |
| S11 | held | another mount reads each confirmed change: 16/16 (a1 b2 c2 c3 c4 c5 g1 h1); rig |
| S12 | held | beside a paused holder: close and snapshot under 0.2 s, change under 0.6 s: 1/1 (b4) |
| S13 | broke | promise-short-pause-costs-another-mount-its-write (new since ced2b657; r4, r9) |
| S14 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S15 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S16 | broke | promise-short-pause-costs-another-mount-its-write (new since ced2b657; r4, r9) |
| S17 | in part | a file removed elsewhere stays usable: 1/1 (h1) |
| S18 | in part | no call of the load failed or hung: 16/16 (a1 b2 c2 c3 c4 c5 g1 h1); no call fails in an outage: 4/4 (b1); an outage fences nobody: 2/2 (b1); the EIOs of r4 and r9 are counted under B12 |
| S19 | broke | promise-killed-writer-waits-for-each-file; promise-second-lookup-cannot-be-killed; SIGKILL ends a waiting call within 1 s: 32/38 (b1) |
| S20 | in part | r5: 3 silences of 35 to 37 s and 3 of 28 to 30 s, no wrong answer or error |
| S21 | in part | after a fence write, ftruncate, fsync and close give EIO: 1/1 (i1) |
| S22 | in part | an unreported loss refuses changes until a reset: 1/1 (i1) |
| S23 | held | after 33 s of silence a write waits: 1/1 (b1) |
| S24 | in part | a stopped mount commits, a killed one loses a suffix, and the file is free at once: 1/1 (i1) |
| S25 | in part | ENOSPC comes from write, never close, also beside kills: 3/3 (b2); all that was accepted is there: 3/3 (b2); deleting works when full: 3/3 (b2); the 90 s not checked |
| S26 | held | .snap is unlisted, not in snapshots, and cannot be taken: 1/1 (h1) |
| S27 | held | .snap lists only the ancestors' snapshots that hold it, and refuses the short cut: 1/1 (b2) |
| S28 | held | a snapshot follows a rename and stops rmdir: 1/1 (h1) |
| S29 | in part | snapshots refuse changes; inode numbers: 1/1 (h1); rig |
| S30 | in part | snapshots refuse changes; inode numbers: 1/1 (h1) |
| S31 | in part | holds stop delete and purge; --all passes over them; dry run: 1/1 (h1) |
| S32 | in part | a deleted snapshot gives no other bytes: 1/1 (i1) |
| S33 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S34 | in part | Undo: 2/2 (e1 e2); rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S35 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S36 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S38 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S39 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S40 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S41 | in part | nested quotas follow a rename: 1/1 (h1) |
| S42 | in part | one mount stops exactly, three within 64 MiB each, also after all metas are killed: 7/7 (b1 b2) |
| S43 | held | one mount stops exactly, three within 64 MiB each, also after all metas are killed: 7/7 (b1 b2); a quota on files is exact: 4/4 (b1 b2) |
| S44 | in part | 1 PiB and 255 bytes fit, more does not: 1/1 (h1) |
| S45 | in part | a user's write clears setuid and setgid: 1/1 (h1) |
| S47 | in part | two library clients save, read, snapshot and overwrite beside kills and pauses: 1/1 (e2) |
| S48 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged; r4 has one lock-stale, which the rig counts after the locked write that got EIO |
| S49 | in part | --flush collects another mount's writes and stores: 1/1 (i1) |
| S50 | in part | a repeat after all metas are killed changes nothing: 2/2 (e1 e2); rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S51 | broke | promise-confirmed-rollback-takes-unseen-times; a change of each kind after the preview is not taken back: 43/44 (a2) |
| S52 | held | 300 writes raise the ctime, and commits leave it: 2/2 (b1 b2) |
| S55 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S56 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S57 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S58 | in part | a stopped mount commits, a killed one loses a suffix, and the file is free at once: 2/2 (i1) |
| S59 | in part | all that was accepted is there: 3/3 (b2); 60 MiB of mapped writes into a full cluster arrive: 1/1 (b2); msync never had to wait |
| S60 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| S61 | broke | promise-short-pause-costs-another-mount-its-write (new since ced2b657; r4, r9) |
| S62 | in part | default mounts in r1 r3 r5-r9; stopped clocks not tried |
| S63 | in part | a lost lock refuses changes until it is let go: 1/1 (i1) |
| S65 | in part | ambiguous names, a directory with snapshots and a reused id are refused: 1/1 (h1) |
| S66 | in part | ambiguous names, a directory with snapshots and a reused id are refused: 1/1 (h1) |
| S67 | held | a cold diff of one change among 100 and 8,000 files: 1/1 (b3) |
| S70 | in part | a stopped mount commits, a killed one loses a suffix, and the file is free at once: 1/1 (i1) |
| S71 | in part | a snapshot, clone and rename of 30 MiB fetch only the changed MiB: 1/1 (e1); sizes of the cache not checked |
| S72 | in part | SQLite from two mounts: 1/1 (h1) |
| A1 | in part | rig |
| A2 | in part | rig |
| A3 | in part | stored bytes equal the model after deletions: 6/6 (a1) |
| A5 | in part | three rotten copies give EIO: 1/1 (c3); rig |
| A6 | in part | rig |
| A8 | in part | r3: 379 proxy reads among 4496 reads beside store faults, none wrong, slowest 0.5 s; no fault was aimed at a proxy |
| A9 | in part | rig |
| A10 | in part | an outage fences nobody: 2/2 (b1) |
| A11 | in part | a resumed holder sees the change: 6/6 (b4); rig |
| A12 | in part | rig |
| A13 | in part | no inode number or sequence is used again after a restore: 1/1 (c5); no inode number or sequence is used again after a forced recovery: 1/1 (c5); the README has an open breach |
| A14 | held | 40 shots spread over 4 shards, at depth 2 and 8: 2/2 (b3) |
| A15 | in part | lost descriptors reach no other file after a restore: 1/1 (c5); lost descriptors reach no other file after a forced recovery: 1/1 (c5); the README has an open breach |
| A16 | in part | r1 r4 r8: coded data, two stores wiped, backups under load and 3 restores read right |
| A17 | in part | 30 pinned tasks at once read the right bytes; slowest save call: 1/1 (g1); priority not measured |
| A19 | in part | 200 first overwrites make 200 clones, and the next none: 1/1 (b3) |
| A20 | broke | promise-slow-link-carries-a-read-twice; 3 MiB over 3 Mbit/s shared by all nodes: bytes sent per byte saved (3 copies) under 4.5, read under 1.5: 0/1 (c2) |
| O1 | held | up starts only what is dead: 1/1 (b2); down stops all: 1/1 (b2); snapshots and the last state read the same afterwards: 1/1 (b2) |
| O2 | broke | promise-second-lookup-cannot-be-killed; an early mount's users wait and can be killed: 0/1 (b2); and are served once servers start: 1/1 (b2) |
| O3 | in part | with a meta dead, status is quick, unhealthy and exits 0: 3/3 (h1); no call of the load failed or hung: 1/1 (h1); snapshots are prefixes between confirmed and issued: 1/1 (h1); another mount reads each confirmed change: 1/1 (h1); snapshots and the last state read the same afterwards: 1/1 (h1); rig |
| O4 | in part | rig |
| O5 | in part | with a meta dead, status is quick, unhealthy and exits 0: 3/3 (h1) |
| O6 | in part | fsck finds 3 rotten copies: 0/1 (c3); fsck names the lost file, live and in its snapshot: 1/1 (c3); fsck names exactly the files that give EIO: 1/1 (c3); fsck finds the lost files' leaked copies: 1/1 (c5); in the one miss the first scrub, 5 s after the start, seems to have repaired the copies first; d2 missed at that moment too, and found 9 of 9 later |
| O7 | held | an abort, also beside a meta kill, leaves names, sums and snapshots as they were, and free to change: 7/7 (c2); after aborts: healthy, fsck clean: 1/1 (c2) |
| O8 | in part | after a fence write, ftruncate, fsync and close give EIO: 1/1 (i1); an unreported loss refuses changes until a reset: 1/1 (i1) |
| O9 | in part | r7: site and disk cache faults, no wrong answer or error |
| O10 | in part | r7: site and disk cache faults, no wrong answer or error |
| O11 | in part | r3: 379 proxy reads among 4496 reads beside store faults, none wrong, slowest 0.5 s; no fault was aimed at a proxy |
| O12 | in part | a removed store exits, and is refused on its data: 1/1 (h1); snapshots and the last state read the same afterwards: 1/1 (h1); r2 r4: drains and new shards under load |
| O13 | in part | a drain to two stores is refused: 1/1 (h1) |
| O16 | in part | a removed store exits, and is refused on its data: 1/1 (h1) |
| O17 | in part | three rotten copies give EIO: 1/1 (c3); a wiped store refills beside lost data: 0/1 (c3); given-up bytes return with an old copy of one disk: 1/1 (c3); after the return: healthy, fsck clean: 2/2 (c3); four stores wiped: right bytes or EIO: 1/1 (c3); the bytes return with the disks: 1/1 (c3); its failed check counted the lost version's own 3 copies, and no other was missing; some files gave EIO after 60 s |
| O18 | in part | r1 r2 r8: metas restarted by SIGTERM, no error |
| O20 | in part | r2 r4: drains and new shards under load |
| O22 | in part | snapshots and the last state read the same afterwards: 1/1 (c5); after accepting: healthy, fsck clean: 1/1 (c5) |
| O24 | in part | a mount with one address of another cluster, its own metas silent for 15 s, does not join that: 1/1 (b2); three empty metas found nothing unasked: 1/1 (b2); the README has an open breach |
| O26 | in part | fsck finds a replica whose disk lost records, and status is unhealthy: 2/2 (f1); after each restart it stays unhealthy, and answers are right: 8/8 (f1); the pass every 15 minutes not checked |
| O27 | in part | snapshots and the last state read the same afterwards: 1/1 (c5); after the restore: healthy, fsck clean: 1/1 (c5); r1 r4 r8: coded data, two stores wiped, backups under load and 3 restores read right |
| O28 | in part | two backups stay; verify finds a flipped byte; none goes into a mount: 1/1 (h1); r1 r4 r8: coded data, two stores wiped, backups under load and 3 restores read right |
| O29 | in part | two backups stay; verify finds a flipped byte; none goes into a mount: 1/1 (h1) |
| O31 | in part | one meta restored by mistake, under load: healthy, no recovery: 0/2 (c5); no call of the load failed or hung: 2/2 (c5); snapshots are prefixes between confirmed and issued: 2/2 (c5); another mount reads each confirmed change: 2/2 (c5); snapshots and the last state read the same afterwards: 2/2 (c5); each meta's old disk returns after a restore, under load: 3/3 (c5); after the restore: healthy, fsck clean: 1/1 (c5); both failed checks wanted health at once: the crew waits for an operator, says so, and loses nothing once that meta is emptied |
| O32 | in part | r1 r4 r8: coded data, two stores wiped, backups under load and 3 restores read right |
| O33 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| O36 | in part | slowest save call beside paused and killed metas is under 1 s: 1/1 (h1) |
| O37 | held | a node with a frozen disk is given up, and saves go on: 2/2 (c2); no call of the load failed or hung: 1/1 (c2); snapshots are prefixes between confirmed and issued: 1/1 (c2); another mount reads each confirmed change: 1/1 (c2); snapshots and the last state read the same afterwards: 1/1 (c2); after the thaw: healthy, fsck clean: 1/1 (c2) |
| O39 | in part | all three stores' indexes lost, damaged, outdated or moved at once, under load: all reads: 11/11 (c3); no call of the load failed or hung: 1/1 (c3); snapshots are prefixes between confirmed and issued: 1/1 (c3); another mount reads each confirmed change: 1/1 (c3); snapshots and the last state read the same afterwards: 1/1 (c3); after the indexes: healthy, fsck clean: 1/1 (c3) |
| O40 | in part | rot that fsck found is repaired: healthy, fsck clean: 1/1 (c3); 14 days and 90% full not checked |
| O44 | held | fsck finds a replica whose disk lost records, and status is unhealthy: 2/2 (f1); after each restart it stays unhealthy, and answers are right: 8/8 (f1); an emptied meta refills from the sound replica: 2/2 (f1) |
| O45 | in part | fsck finds 3 rotten copies: 0/1 (c3); the miss: see O6 |
| O46 | in part | with a meta dead, status is quick, unhealthy and exits 0: 3/3 (h1) |
| O47 | in part | an unreported loss refuses changes until a reset: 1/1 (i1); reset of a sound mount; top answers: 1/1 (h1) |
| O48 | in part | reset of a sound mount; top answers: 1/1 (h1) |
| O49 | in part | stored bytes equal the model after deletions: 6/6 (a1) |
| O51 | in part | bench exits 0 on a sound cluster: 1/1 (e1); bench exits 1 if its files are spoiled: 1/1 (e1); torture and farm not run |
| E1 | in part | r4: 4+2 with 7 domains |
| E2 | in part | r1 r4 r8: coded data, two stores wiped, backups under load and 3 restores read right |
| E4 | in part | r1 r4 r8: coded data, two stores wiped, backups under load and 3 restores read right |
| H1 | in part | two backups stay; verify finds a flipped byte; none goes into a mount: 1/1 (h1) |
| H2 | in part | two backups stay; verify finds a flipped byte; none goes into a mount: 1/1 (h1) |
| H3 | in part | r1 r4 r8: coded data, two stores wiped, backups under load and 3 restores read right |
| U4 | in part | remount keeps the pid; a user may not: 1/1 (h1) |
| U5 | in part | remount keeps the pid; a user may not: 1/1 (h1) |
| I1 | in part | sync is equal by rsync, keeps extras, and sends snapshots with removals: 1/1 (h1); rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| I2 | in part | sync is equal by rsync, keeps extras, and sends snapshots with removals: 1/1 (h1) |
| I5 | in part | sync is equal by rsync, keeps extras, and sends snapshots with removals: 1/1 (h1) |
| M1 | in part | bytes that a cold mount fetches for each change; the copy is equal: 12/12 (c2); the mirror turns round: 1/1 (c2); rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| M3 | in part | failing back keeps what was never sent: 1/1 (c2) |
| M4 | held | failing over in mid-transfer with the first cluster down: 1/1 (c2); failing back keeps what was never sent: 1/1 (c2); the mirror turns round: 1/1 (c2) |
| M6 | held | bytes that a cold mount fetches for each change; the copy is equal: 12/12 (c2) |
| N1 | in part | no pin is shared across a change, of each kind: 45/45 (a2); a pin stops no rollback or rmdir, and stays as it was: 1/1 (b2); rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| N2 | in part | unnamed paths refused, EROFS, inner live, exit codes, no pin in .snap: 1/1 (h1) |
| N3 | in part | a fenced task with a write, lock or mapping fails; the mount goes on: 3/3 (e2); rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| N4 | held | a pin opens no closed file: 1/1 (b2); a pin stops no rollback or rmdir, and stays as it was: 1/1 (b2) |
| N5 | in part | no pin is shared across a change, of each kind: 45/45 (a2); three mounts share a pin: 1/1 (b2); a pin goes about 30 s after its last task: 1/1 (b2); the hours not checked |
| N6 | held | a fenced task with a write, lock or mapping fails; the mount goes on: 3/3 (e2) |
| N7 | in part | unnamed paths refused, EROFS, inner live, exit codes, no pin in .snap: 1/1 (h1); a fenced task with a write, lock or mapping fails; the mount goes on: 3/3 (e2) |
| N8 | in part | unnamed paths refused, EROFS, inner live, exit codes, no pin in .snap: 1/1 (h1) |
| N9 | held | a pinned tree reads again with all servers paused: 1/1 (b2) |
| N10 | in part | unnamed paths refused, EROFS, inner live, exit codes, no pin in .snap: 1/1 (h1) |
| C1 | in part | two mounts read at once: the caches fetch each byte once: 1/1 (c2); r7: site and disk cache faults, no wrong answer or error |
| C2 | in part | reads go on without caches: 1/1 (c2); r7: site and disk cache faults, no wrong answer or error |
| C3 | held | two mounts read at once: the caches fetch each byte once: 1/1 (c2) |
| C4 | in part | after warm, killed caches serve all from their disks with the stores paused: 1/1 (c2); warm fails with the caches dead: 1/1 (c2); warm fails if the tree exceeds the caches: 1/1 (c2) |
| C5 | in part | commits take under 1 s while caches fetch 80 MiB over 40 Mbit/s (median, slowest, seconds of warm): 1/1 (g1) |
| C6 | held | a second warm fetches only the new MiB: 1/1 (c2); after warm, killed caches serve all from their disks with the stores paused: 1/1 (c2); a mount goes back to a returned cache: 1/1 (c2) |
| D1 | in part | rig --wide (r1 r4 r8, partly r9): its rules held, apart from the EIOs of the short-pause find; time bounds not judged |
| D2 | held | du --snapshots equals a model, after moves, links, clones and a meta kill: 6/6 (a1) |
| D3 | in part | holds stop delete and purge; --all passes over them; dry run: 1/1 (h1); nothing is stored after a purge: 6/6 (a1) |
| D4 | held | holds stop delete and purge; --all passes over them; dry run: 1/1 (h1) |
| D5 | in part | a limited mount shows no size from outside: 7/7 (e1); and its own: 1/1 (e1) |
| D6 | in part | holds stop delete and purge; --all passes over them; dry run: 1/1 (h1) |
| V1 | in part | missing, cut, mixed and old frames are not safe, and whole ones are: 1/1 (h1) |
| V2 | in part | 19 ways of writing a frame, at once: 1/1 (b1); 19 ways of writing a frame, after 12 idle seconds: 1/1 (b1); 19 ways of writing a frame, after all metas are killed: 1/1 (b1); 19 ways of writing a frame, after a remount: 1/1 (b1); 19 ways of writing a frame, finished once closed: 1/1 (b1); the README has open breaches |
| V3 | in part | missing, cut, mixed and old frames are not safe, and whole ones are: 1/1 (h1) |
| V4 | in part | a later directory matches; after all metas are killed, 2 stay, with the held one and a person's: 1/1 (a1); hourly and daily not checked |
| V5 | held | quiet directories are skipped: 1/1 (a1); each kind of change gets a snapshot, beside meta kills: 44/44 (a1) |
| V6 | in part | FREES equals a model: 6/6 (a1); stored bytes equal the model after deletions: 6/6 (a1) |
| V7 | in part | owner, group and stranger get what the guide says: 19/19 (b2); roles not checked |
| V8 | held | a clone stores nothing: 1/1 (b3); stored bytes equal the model after deletions: 2/2 (a1) |
| V9 | in part | missing, cut, mixed and old frames are not safe, and whole ones are: 1/1 (h1) |
| V10 | in part | missing, cut, mixed and old frames are not safe, and whole ones are: 1/1 (h1) |
| V11 | in part | missing, cut, mixed and old frames are not safe, and whole ones are: 1/1 (h1) |
| W2 | in part | a changed directory is refused: 2/2 (e1 e2); Restore brings back one directory: 2/2 (e1 e2); a repeat after all metas are killed changes nothing: 2/2 (e1 e2); Undo: 2/2 (e1 e2) |
| W3 | in part | five formats give a JPEG, and cut ones their fault: 0/2 (e1 e2); the failures: the API decodes 2 of 5 cut frames; the page, which has the faults from another call, was not run |
| G1 | in part | five latest closes and five Previous Versions through smbclient: 0/2 (e1 e2); all five closes and versions were right, but versions of one second were out of order, which its check refused |
| G2 | in part | an upload fails at a fence, and the next works: 1/2 (e1 e2); the one failure was its wrong flag |
| G3 | in part | an unprivileged container's rslave bind outlasts a killed mount: 1/1 (e1) |
| Y1 | in part | rig |
| Y2 | in part | rig |
| Y3 | in part | r5: 3 silences of 35 to 37 s and 3 of 28 to 30 s, no wrong answer or error |
| Y4 | in part | rig |
| Y5 | in part | after aborts: healthy, fsck clean: 1/1 (c2); after the thaw: healthy, fsck clean: 1/1 (c2); after the indexes: healthy, fsck clean: 1/1 (c3); rot that fsck found is repaired: healthy, fsck clean: 1/1 (c3); after the return: healthy, fsck clean: 2/2 (c3); healthy and clean after: 1/1 (b2); after the restore: healthy, fsck clean: 1/1 (c5); after accepting: healthy, fsck clean: 1/1 (c5); rig |
| Y6 | in part | nothing is stored after a purge: 6/6 (a1); r4 left 52 MB because its purge got EBUSY in a mirror's destination, so not all was deleted |
| Y8 | in part | new contents under an old mtime: 1/1 (i1) |
| Y9 | in part | saves and snapshots beside a writer that waits for a paused client: 1/1 (b4); the same beside a stream and its truncation: 1/1 (b4); the README has open breaches |
| Y10 | in part | with the other crew dead, snapshots of directories outside it take under 1 s: 1/1 (c2); the README has an open breach |
| Y11 | in part | the README's tour prints what it says: 1/1 (e1); scripts/test and fusermount3 not run |
