# The fourth check of the promises, at ccc11024

By an independent tester (a model), on four cores that up to eight clusters shared. All its runs lie within half an hour. The verdicts are model-labelled.
"Held as far as checked" often rests on one or two samples of one clause. A check counts for every id that it names. The ids of the known bugs are my reading of the README, and may be incomplete.
No second reader has checked the cases in which I corrected my own check. Disks were tmpfs, and only r1 and r4 had power cuts.

## Every run

| Run | What | Result |
|---|---|---|
| own2, owntls2 | My checker (`own.py`): two writers, and each snapshot must be one instant of both within its request, and the same on a new mount. Kills, stops, pauses, empty disks, all servers at once. The second has TLS, leases, coding and five metas | Passed: 16,637 steps, 1,047 snapshots, 49 faults. With requests moved by 0.1 s in the record, it rejects 1,027 |
| own1, owntls1 | The same seeds | **Failed, void.** It rejected nearly all: my load wrote through descriptors of files that it had itself replaced by a rename. It now reopens them. The judge is unchanged |
| r1 | breadth (unchanged), seed 401: TLS, coding, power cuts | **Failed, void** after 22 faults. store.0 exited with EIO from its disk after a power cut, and dmesg showed ext4 corruption on loop devices at that moment. The 5 errors came as the rig was torn down. Not repeated |
| r2, leases | Seed 402: leases, pins, mappings, locks, rollbacks, drains, new shards | Passed, 41 and 34 faults |
| tls | Seed 403: TLS, coding, remounts, twin tree. It drew no backup, so it restored none | Passed, 28 faults |
| r3 | Seed 404: TLS, leases, a pid namespace, cuts of 27 to 40 s | Passed, 7 faults, 3 excused errors |
| r4 | Seed 405: power cuts, coding, site caches, backups, a restore | Passed, 30 faults |
| pause1, pause2 | O36 | **Failed** once each: a save took 1.007 s and 1.017 s beside a paused meta (2 of 12 pauses), on shared cores |
| lead-o36, lead-o36b | The same, less the slowest save just before; not counted in the table | Right: of 30 pauses, 13 cost 0.89 to 0.975 s and most others about 0.45 s. ced2b657 is alike (worst 0.984 s). The control cost 0.1 s at most. Cause not found |
| differ1 2, fence1 2, site1 2, backup1 2, many1 2, files2, stores2, extra1, full1, early3, recover3 | Directed groups | Passed |
| files1 | | Check 18 **void**: refused for a missing `--advertise` before the guard. The rest passed |
| stores1 | | Check 3 **void**: I read stdout for a line on stderr. So its snapshot stayed, which made 4 and 7 fail (**void**). The rest passed |
| recover1, recover2 | | **Void**: a flag that does not exist, and then the wrong meta was asked. The later checks had no cluster. The first ran out of time, and I killed the second |
| more2 | | Check 5 **void**: my cluster had no store, and a `mkdir` waited until the limit. With stores it is early3. The rest passed |
| known | Eight of the project's reproducers of open bugs | All eight still show |
| again | Runs tls, leases and those ending in 2 | 347 s, with a warm build cache. It reported the failures of pause2, recover2 and more2. The last two groups were then corrected, and `again` was not run whole after that |

Fault counts include operators' commands.

## Repeated after the last fix

The developers ran `again` once at 50c08567, and it passed: 63 faults under breadth's judge, 51 faults and 1,197 snapshots under the tester's checker, and 72 directed checks.
An upgrade from ced2b657 under load, with TLS and coding, had 36 faults and no violation. Of the 69 reproducers of the bugs found at ced2b657, 67 said "right" and two could not tell.

## Other testers' runs at ccc11024

- Of 132 reproducers of older bugs, 112 said "right", 5 showed bugs that were known to be unfixed, and 15 could not tell, six of those on overloaded cores.
- pjdfstest, fsstress and two runs of fsx passed. The mapped fsx beside snapshots reached its time limit after 71,705 of 100,000 operations, with no mismatch.

## Leads that nobody has followed

- By reading, a refusal of a term carries no recalls, yet `accept` in `client/internal/tree/leases.go` lets the walk go on using the cache. About 600,000 checked reads showed no old answer. [Since fixed](fixed/bug-walk-uses-an-answer-that-a-refusal-overtook.md).
- With 48 readers, a read took 3.1 s beside ten `chmod` of a directory each second, where ced2b657 took 0.8 s.
- A directory's rename waits for its ancestors' shards, which may hold up its mount's later saves (Y10).
- After another mount has renamed the working directory, `pin` with relative names gives ENOENT. It may pin the wrong directory if the old name is used again.
- `sync` once waited 31 s for a paused mount that wrote an extra file at the destination.
- After a forced recovery on the latest disks with coding, `fsck` reported leaked copies. A developer repeated it: 56 copies when files had just been removed and coded, and none on an idle cluster.
  The stores delete nothing until the acceptance, and after it `fsck` was clean. The runbook had put such copies down to lost files alone, and is corrected.
- A dead store that has been drained still blocks `accept-recovery`. A developer repeated it, and left it, since the runbook says so: the refusal advises `stores remove`, after which the acceptance passed.
  A store that was drained while dead may have [the only parity of a forgotten stripe](fixed/bug-operator-accept-passes-while-parity-is-down.md).

## Verdicts

264 rows:
193 held as far as checked, 37 not reached, 25 broken (known, not rerun), 9 BROKEN.

| Id | Verdict | How checked: passed/samples (runs) |
|---|---|---|
| B1 | broken (known, not rerun) | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases); README or limits: a read into a mapping, a dropped mapped write, a very slow link |
| B2 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases) |
| B3 | broken (known, not rerun) | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases); README or limits: a truncation without earlier mapped writes |
| B4 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases) |
| B5 | held as far as checked | two stores wiped: coded data reads, and heals: 2/2 (stores1 stores2); own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases) |
| B6 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (fence1 fence2) |
| B7 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (fence1 fence2); two cuts of 27 to 29.7 s and one fence under load: 1/1 run (r3) |
| B8 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2); the brief's scale was not tried |
| B9 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2) |
| B10 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (fence1 fence2); own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2) |
| B11 | held as far as checked | 2,000 snapshots: a save under 1 s, a deleted one's data freed in 20 s (bytes of the context not measured): 2/2 (many1 many2) |
| B12 | broken (known, not rerun) | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases); README or limits: the wrong answers of the README |
| B13 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases) |
| B14 | broken (known, not rerun) | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases); README or limits: a read into a mapping, a dropped mapped write, a very slow link |
| S1 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases) |
| S2 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases) |
| S3 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2) |
| S4 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2) |
| S5 | BROKEN | single writes of up to 32 MiB in snapshots: 1/1 run (r3); README or limits: half of a stalled or untraced write in a snapshot; known: the project's reproducer fix3-ring-of-copies-puts-half-a-write-in-a-snapshot still shows, 1/1 |
| S6 | broken (known, not rerun) | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2); appends (write, writev, RWF_APPEND), shared pages and locked counters under faults: 3/3 runs (r2 tls leases); README or limits: a read into a mapping, a dropped mapped write, a very slow link |
| S7 | broken (known, not rerun) | breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases); README or limits: '..' of a moved directory, two calls taken for one |
| S8 | held as far as checked | breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases) |
| S9 | held as far as checked | appends (write, writev, RWF_APPEND), shared pages and locked counters under faults: 3/3 runs (r2 tls leases) |
| S10 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2); live reads and held descriptors under read leases and faults: 3/3 runs (r2 r3 leases) |
| S11 | held as far as checked | breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases) |
| S12 | not reached | no check of mine bears on it |
| S13 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (fence1 fence2) |
| S14 | broken (known, not rerun) | appends (write, writev, RWF_APPEND), shared pages and locked counters under faults: 3/3 runs (r2 tls leases); README or limits: an unseen RWF_APPEND after a truncation |
| S15 | BROKEN | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (fence1 fence2); appends (write, writev, RWF_APPEND), shared pages and locked counters under faults: 3/3 runs (r2 tls leases); README or limits: a rollback frees a remade lock file; known: the project's reproducer fix-rollback-frees-a-remade-lock-file still shows, 1/1 |
| S16 | broken (known, not rerun) | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2); appends (write, writev, RWF_APPEND), shared pages and locked counters under faults: 3/3 runs (r2 tls leases); README or limits: a mapping misses its own mount's stores |
| S17 | BROKEN | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2); README or limits: a replaced file goes stale on a limited mount; known: the project's reproducer client-replaced-shared-file-goes-stale still shows, 1/1 |
| S18 | held as far as checked | all metas paused: calls wait, a kill ends one in 1 s, status exits 1: 2/2 (backup1 backup2); own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases) |
| S19 | broken (known, not rerun) | all metas paused: calls wait, a kill ends one in 1 s, status exits 1: 2/2 (backup1 backup2); README or limits: a killed mapper waits |
| S20 | broken (known, not rerun) | a 26 s pause loses neither write nor lock: 2/2 (fence1 fence2); two cuts of 27 to 29.7 s and one fence under load: 1/1 run (r3); README or limits: a short pause costs another mount its mapped write |
| S21 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (fence1 fence2) |
| S22 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (fence1 fence2); a loss with no report: stuck, listed, reset by path; a pinned task fails and its mount goes on: 2/2 (fence1 fence2) |
| S23 | not reached | no check of mine bears on it |
| S24 | held as far as checked | killed mount: its frame is unfinished, free at once; an rslave bind outlasts it: 2/2 (files1 files2) |
| S25 | held as far as checked | ENOSPC comes from write; close succeeds; all accepted bytes are there; deleting frees room: 1/1 (full1) |
| S26 | held as far as checked | .snap rules, EROFS, attributes, inodes, follows a rename: 2/2 (files1 files2) |
| S27 | held as far as checked | .snap rules, EROFS, attributes, inodes, follows a rename: 2/2 (files1 files2) |
| S28 | held as far as checked | .snap rules, EROFS, attributes, inodes, follows a rename: 2/2 (files1 files2) |
| S29 | held as far as checked | .snap rules, EROFS, attributes, inodes, follows a rename: 2/2 (files1 files2); a random tree against its local twin under faults: 1/1 run (tls) |
| S30 | held as far as checked | .snap rules, EROFS, attributes, inodes, follows a rename: 2/2 (files1 files2) |
| S31 | held as far as checked | holds stop delete and purge; --all passes over; dry run: 2/2 (files1 files2) |
| S32 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2) |
| S33 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (files1 files2); a random tree against its local twin under faults: 1/1 run (tls) |
| S34 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (files1 files2); rollbacks beside writers and readers under faults: 3/3 runs (r2 tls leases) |
| S35 | held as far as checked | rollbacks beside writers and readers under faults: 3/3 runs (r2 tls leases) |
| S36 | held as far as checked | rollbacks beside writers and readers under faults: 3/3 runs (r2 tls leases) |
| S37 | held as far as checked | rollbacks beside writers and readers under faults: 3/3 runs (r2 tls leases) |
| S38 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2); rollbacks beside writers and readers under faults: 3/3 runs (r2 tls leases) |
| S39 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (files1 files2); a random tree against its local twin under faults: 1/1 run (tls) |
| S40 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (files1 files2); a random tree against its local twin under faults: 1/1 run (tls) |
| S41 | held as far as checked | quota is exact, follows a rename; du: 2/2 (files1 files2) |
| S42 | held as far as checked | quota is exact, follows a rename; du: 2/2 (files1 files2) |
| S43 | BROKEN | quota is exact, follows a rename; du: 2/2 (files1 files2); README or limits: a move beside a truncation passes a quota; known: the project's reproducer fix3-large-move-beside-a-truncation-passes-a-quota still shows, 1/1 |
| S44 | held as far as checked | 1 PiB, 255-byte names, setuid cleared: 2/2 (files1 files2) |
| S45 | broken (known, not rerun) | 1 PiB, 255-byte names, setuid cleared: 2/2 (files1 files2); README or limits: setgid and others in a container |
| S46 | broken (known, not rerun) | a user's mount serves only that user: 1/1 (full1); README or limits: setgid and others in a container |
| S47 | not reached | no check of mine bears on it |
| S48 | held as far as checked | appends (write, writev, RWF_APPEND), shared pages and locked counters under faults: 3/3 runs (r2 tls leases) |
| S49 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2); rollbacks beside writers and readers under faults: 3/3 runs (r2 tls leases) |
| S50 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (files1 files2); rollbacks beside writers and readers under faults: 3/3 runs (r2 tls leases) |
| S51 | not reached | no check of mine bears on it |
| S52 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2) |
| S53 | broken (known, not rerun) | appends (write, writev, RWF_APPEND), shared pages and locked counters under faults: 3/3 runs (r2 tls leases); README or limits: half of a stalled or untraced write in a snapshot |
| S54 | not reached | withdrawn with --kernel-cache (CHANGELOG.md) |
| S55 | BROKEN | ACLs count at once, stay in snapshots; others cannot snapshot, purge, pin past them: 2/2 (files1 files2); README or limits: a mount's top keeps an old ACL; known: the project's reproducer connector-mount-point-keeps-an-old-acl still shows, 1/1 |
| S56 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2); a random tree against its local twin under faults: 1/1 run (tls) |
| S57 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2); a random tree against its local twin under faults: 1/1 run (tls) |
| S58 | held as far as checked | killed mount: its frame is unfinished, free at once; an rslave bind outlasts it: 2/2 (files1 files2) |
| S59 | held as far as checked | ENOSPC comes from write; close succeeds; all accepted bytes are there; deleting frees room: 1/1 (full1) |
| S60 | broken (known, not rerun) | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2); appends (write, writev, RWF_APPEND), shared pages and locked counters under faults: 3/3 runs (r2 tls leases); README or limits: a truncation without earlier mapped writes |
| S61 | not reached | no check of mine bears on it |
| S62 | held as far as checked | mounts without leases gave no old answer through pauses: 1/1 run (tls) |
| S63 | not reached | no check of mine bears on it |
| S64 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2) |
| S65 | held as far as checked | an ambiguous name is refused: 2/2 (files1 files2) |
| S66 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (files1 files2) |
| S67 | not reached | no check of mine bears on it |
| S68 | not reached | withdrawn with --kernel-cache (CHANGELOG.md) |
| S69 | held as far as checked | ACLs count at once, stay in snapshots; others cannot snapshot, purge, pin past them: 2/2 (files1 files2) |
| S70 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (fence1 fence2); killed mount: its frame is unfinished, free at once; an rslave bind outlasts it: 2/2 (files1 files2) |
| S71 | not reached | no check of mine bears on it |
| S72 | held as far as checked | SQLite from two mounts: 2/2 (files1 files2) |
| A1 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2) |
| A2 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2) |
| A3 | held as far as checked | a snapshot keeps deleted data, and its deletion frees it: 1/1 (stores2) |
| A4 | not reached | no check of mine bears on it |
| A5 | held as far as checked | rotten cache files give right bytes: 2/2 (site1 site2); rot in one store: fsck finds it or it is mended; reads are right: 1/1 (full1) |
| A6 | held as far as checked | three copies, fsck 0, status in 3 s: 2/2 (stores1 stores2) |
| A7 | held as far as checked | a store and a meta away: saves go on, unhealthy, not safe to stop another meta: 2/2 (stores1 stores2) |
| A8 | not reached | no check of mine bears on it |
| A9 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2) |
| A10 | not reached | no check of mine bears on it |
| A11 | held as far as checked | live reads and held descriptors under read leases and faults: 3/3 runs (r2 r3 leases) |
| A12 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2) |
| A13 | broken (known, not rerun) | README or limits: a crew put back with its memory |
| A14 | not reached | no check of mine bears on it |
| A15 | broken (known, not rerun) | README or limits: a crew put back with its memory |
| A16 | held as far as checked | 3+2 with six stores; under 1.9 bytes a byte: 1/1 (stores2); coding through power cuts, then two stores wiped: 1/1 run (r4) |
| A17 | not reached | no check of mine bears on it |
| A18 | held as far as checked | 2,000 snapshots: a save under 1 s, a deleted one's data freed in 20 s (bytes of the context not measured): 2/2 (many1 many2); the 5 to 7 bytes and the visits were NOT measured; the third check measured 8 bytes, and Context is still two varints |
| A19 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2) |
| A20 | not reached | no check of mine bears on it |
| O1 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2) |
| O2 | held as far as checked | empty metas found nothing unasked; an early mount's caller waits, and goes on once founded: 1/1 (early3) |
| O3 | held as far as checked | a save takes under 1 s after a meta is stopped or killed: 8/8 (pause1 pause2); own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2) |
| O4 | held as far as checked | three copies, fsck 0, status in 3 s: 2/2 (stores1 stores2); a store and a meta away: saves go on, unhealthy, not safe to stop another meta: 2/2 (stores1 stores2); ENOSPC comes from write; close succeeds; all accepted bytes are there; deleting frees room: 1/1 (full1) |
| O5 | held as far as checked | three copies, fsck 0, status in 3 s: 2/2 (stores1 stores2) |
| O6 | held as far as checked | rot in one store: fsck finds it or it is mended; reads are right: 1/1 (full1); all copies lost: EIO, and fsck names the file: 1/1 (recover3) |
| O7 | not reached | no check of mine bears on it |
| O8 | held as far as checked | after clients fence, a write fails: 1/1 (extra1) |
| O9 | held as far as checked | a rotten disk cache gives right bytes after a restart: 1/1 (more2) |
| O10 | held as far as checked | a rotten disk cache gives right bytes after a restart: 1/1 (more2) |
| O11 | not reached | no check of mine bears on it |
| O12 | held as far as checked | drain and remove; the store exits; data is right: 2/2 (stores1 stores2); drains begun and undone under load: 5/5 (r2) |
| O13 | held as far as checked | a drain that leaves four domains for 3+2 is refused: 2/2 (stores1 stores2) |
| O14 | broken (known, not rerun) | a dead store is replaced after a minute: 1/1 (recover3); README or limits: a store 5.5% below its share |
| O15 | held as far as checked | a dead store is replaced after a minute: 1/1 (recover3) |
| O16 | held as far as checked | drain and remove; the store exits; data is right: 2/2 (stores1 stores2) |
| O17 | held as far as checked | all copies lost: EIO, and fsck names the file: 1/1 (recover3) |
| O18 | held as far as checked | a save takes under 1 s after a meta is stopped or killed: 8/8 (pause1 pause2); rolling upgrade from the last release by kills; finish waits; old mounts work; old server refused after: 1/1 (more2) |
| O19 | held as far as checked | rolling upgrade from the last release by kills; finish waits; old mounts work; old server refused after: 1/1 (more2) |
| O20 | held as far as checked | a shard is added: 2/2 (backup1 backup2); shards added under load and faults: 3/3 (r2) |
| O21 | held as far as checked | two metas emptied: nothing without the flag; forced recovery keeps files: 1/1 (recover3) |
| O22 | held as far as checked | two metas emptied: nothing without the flag; forced recovery keeps files: 1/1 (recover3) |
| O23 | held as far as checked | rolling upgrade from the last release by kills; finish waits; old mounts work; old server refused after: 1/1 (more2) |
| O24 | held as far as checked | empty metas found nothing unasked; an early mount's caller waits, and goes on once founded: 1/1 (early3) |
| O25 | not reached | no check of mine bears on it |
| O26 | held as far as checked | one replica's record is changed on disk: fsck fails, status unhealthy: 2/2 (differ1 differ2); after a meta's restart it is still outvoted, and 20 reads on a restarted mount are right: 6/6 (differ1 differ2); the unasked pass every 15 minutes was not awaited |
| O27 | held as far as checked | restore after all metas are lost: deleted file, hold and revocation are back: 2/2 (backup1 backup2); 10 backups under load and faults, then a restore that was judged: 1/1 run (r4) |
| O28 | held as far as checked | 10 backups under load and faults, then a restore that was judged: 1/1 run (r4) |
| O29 | held as far as checked | keep 2; verify finds damage; not into a mount: 2/2 (backup1 backup2); restore after all metas are lost: deleted file, hold and revocation are back: 2/2 (backup1 backup2) |
| O30 | held as far as checked | restore after all metas are lost: deleted file, hold and revocation are back: 2/2 (backup1 backup2) |
| O31 | not reached | no check of mine bears on it |
| O32 | held as far as checked | two stores wiped: coded data reads, and heals: 2/2 (stores1 stores2); coding under faults, then two stores wiped: 1/1 run (tls); coding through power cuts, then two stores wiped: 1/1 run (r4) |
| O33 | held as far as checked | remount keeps pid, descriptor and lock; refused to others: 2/2 (files1 files2); remounts under load: 7/7 (tls) |
| O34 | held as far as checked | a store and a meta away: saves go on, unhealthy, not safe to stop another meta: 2/2 (stores1 stores2) |
| O35 | held as far as checked | a store and a meta away: saves go on, unhealthy, not safe to stop another meta: 2/2 (stores1 stores2) |
| O36 | BROKEN | saves take under 1 s beside a meta paused for 2.5 s: 10/12 (pause1 pause2); a save takes under 1 s after a meta is stopped or killed: 8/8 (pause1 pause2); marginal: 1.007 s and 1.017 s, on shared cores. See the runs |
| O37 | not reached | no check of mine bears on it |
| O38 | not reached | no check of mine bears on it |
| O39 | held as far as checked | a store rebuilds a lost index: 1/1 (recover3) |
| O40 | held as far as checked | rot in one store: fsck finds it or it is mended; reads are right: 1/1 (full1) |
| O41 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2) |
| O42 | not reached | no check of mine bears on it |
| O43 | held as far as checked | two metas emptied: nothing without the flag; forced recovery keeps files: 1/1 (recover3) |
| O44 | held as far as checked | one replica's record is changed on disk: fsck fails, status unhealthy: 2/2 (differ1 differ2); after a meta's restart it is still outvoted, and 20 reads on a restarted mount are right: 6/6 (differ1 differ2); an emptied meta does not get the outvoted one's records; refilling heals: 2/2 (differ1 differ2); a crew with no majority was not tried |
| O45 | held as far as checked | three copies, fsck 0, status in 3 s: 2/2 (stores1 stores2) |
| O46 | held as far as checked | three copies, fsck 0, status in 3 s: 2/2 (stores1 stores2); all metas paused: calls wait, a kill ends one in 1 s, status exits 1: 2/2 (backup1 backup2) |
| O47 | held as far as checked | a loss with no report: stuck, listed, reset by path; a pinned task fails and its mount goes on: 2/2 (fence1 fence2) |
| O48 | held as far as checked | top names the busy directory: 1/1 (more2) |
| O49 | held as far as checked | a snapshot keeps deleted data, and its deletion frees it: 1/1 (stores2) |
| O50 | not reached | no check of mine bears on it |
| O51 | not reached | no check of mine bears on it |
| E1 | held as far as checked | 3+2 with six stores; under 1.9 bytes a byte: 1/1 (stores2) |
| E2 | held as far as checked | 3+2 with six stores; under 1.9 bytes a byte: 1/1 (stores2); coding under faults, then two stores wiped: 1/1 run (tls) |
| E3 | not reached | no check of mine bears on it |
| E4 | held as far as checked | two stores wiped: coded data reads, and heals: 2/2 (stores1 stores2) |
| E5 | held as far as checked | after disable, deleting everything frees all: 1/1 (stores2) |
| E6 | held as far as checked | a drain that leaves four domains for 3+2 is refused: 2/2 (stores1 stores2) |
| E7 | not reached | no check of mine bears on it |
| H1 | held as far as checked | keep 2; verify finds damage; not into a mount: 2/2 (backup1 backup2) |
| H2 | held as far as checked | keep 2; verify finds damage; not into a mount: 2/2 (backup1 backup2) |
| H3 | held as far as checked | restore after all metas are lost: deleted file, hold and revocation are back: 2/2 (backup1 backup2); 10 backups under load and faults, then a restore that was judged: 1/1 run (r4) |
| H4 | held as far as checked | restore after all metas are lost: deleted file, hold and revocation are back: 2/2 (backup1 backup2) |
| H5 | held as far as checked | restore after all metas are lost: deleted file, hold and revocation are back: 2/2 (backup1 backup2) |
| H6 | held as far as checked | restic: second backup has a file that kept size and time; restores: 1/1 (extra1) |
| U1 | held as far as checked | rolling upgrade from the last release by kills; finish waits; old mounts work; old server refused after: 1/1 (more2) |
| U2 | held as far as checked | rolling upgrade from the last release by kills; finish waits; old mounts work; old server refused after: 1/1 (more2) |
| U3 | not reached | no check of mine bears on it |
| U4 | held as far as checked | remount keeps pid, descriptor and lock; refused to others: 2/2 (files1 files2) |
| U5 | held as far as checked | remount keeps pid, descriptor and lock; refused to others: 2/2 (files1 files2) |
| I1 | held as far as checked | sync equals by rsync; extras; checksum; snapshots: 2/2 (files1 files2); a random tree against its local twin under faults: 1/1 run (tls) |
| I2 | held as far as checked | sync equals by rsync; extras; checksum; snapshots: 2/2 (files1 files2) |
| I3 | held as far as checked | sync equals by rsync; extras; checksum; snapshots: 2/2 (files1 files2) |
| I4 | held as far as checked | sync names what it cannot keep and goes on: 2/2 (files1 files2) |
| I5 | held as far as checked | sync equals by rsync; extras; checksum; snapshots: 2/2 (files1 files2) |
| M1 | held as far as checked | mirror: equal, keeps copies, holds, stops on a change, --overwrite keeps it: 2/2 (files1 files2); a random tree against its local twin under faults: 1/1 run (tls) |
| M2 | held as far as checked | mirror: equal, keeps copies, holds, stops on a change, --overwrite keeps it: 2/2 (files1 files2) |
| M3 | held as far as checked | mirror: equal, keeps copies, holds, stops on a change, --overwrite keeps it: 2/2 (files1 files2) |
| M4 | held as far as checked | a rename sends no data; failing back keeps the unsent file (one cluster): 1/1 (extra1) |
| M5 | not reached | no check of mine bears on it |
| M6 | held as far as checked | a rename sends no data; failing back keeps the unsent file (one cluster): 1/1 (extra1) |
| M7 | held as far as checked | mirror: equal, keeps copies, holds, stops on a change, --overwrite keeps it: 2/2 (files1 files2) |
| M8 | not reached | no check of mine bears on it |
| N1 | held as far as checked | pinned tasks under faults: 602/602 (r2 tls r4) |
| N2 | held as far as checked | pin: statuses, EROFS, unnamed path, hidden: 2/2 (files1 files2); pinned tasks under faults: 602/602 (r2 tls r4) |
| N3 | BROKEN | a rollback that discards a task's write fails it: 1/1 (extra1); pinned tasks under faults: 602/602 (r2 tls r4); README or limits: a replaced --live directory; known: the project's reproducer fix3-moved-in-frame-in-a-replaced-live-directory-exits-0 still shows, 1/1 |
| N4 | BROKEN | ACLs count at once, stay in snapshots; others cannot snapshot, purge, pin past them: 2/2 (files1 files2); README or limits: a user's pinned task drops ACLs; known: the project's reproducer client-pinned-task-cannot-copy-acls still shows, 1/1 |
| N5 | held as far as checked | two tasks share a pin, which goes within 40 s: 1/1 (extra1) |
| N6 | held as far as checked | a loss with no report: stuck, listed, reset by path; a pinned task fails and its mount goes on: 2/2 (fence1 fence2) |
| N7 | held as far as checked | pin: statuses, EROFS, unnamed path, hidden: 2/2 (files1 files2) |
| N8 | held as far as checked | pin: statuses, EROFS, unnamed path, hidden: 2/2 (files1 files2) |
| N9 | held as far as checked | a pinned task rereads with all servers paused: 1/1 (more2) |
| N10 | held as far as checked | pin: statuses, EROFS, unnamed path, hidden: 2/2 (files1 files2) |
| N11 | held as far as checked | a rollback that discards a task's write fails it: 1/1 (extra1) |
| N12 | held as far as checked | mount --snapshot: 2/2 (files1 files2) |
| C1 | held as far as checked | warm twice, then reads behind caches are exact, also after an overwrite: 2/2 (site1 site2); behind site caches with 6 faults of theirs: 1/1 run (r4) |
| C2 | held as far as checked | reads are right beside a paused cache (under 5 s), and with both dead; warm then fails: 2/2 (site1 site2); rotten cache files give right bytes: 2/2 (site1 site2); behind site caches with 6 faults of theirs: 1/1 run (r4) |
| C3 | held as far as checked | two mounts read 48 MiB: the link carries under 1.15 times that: 2/2 (site1 site2) |
| C4 | held as far as checked | warm twice, then reads behind caches are exact, also after an overwrite: 2/2 (site1 site2) |
| C5 | held as far as checked | 48 MiB fetched over 20 Mbit/s with a 4 s queue: no whole save takes as long as that queue: 2/2 (site1 site2); 43 saves in site1: usually 0.2 s, at worst 0.96 s; no added delay |
| C6 | held as far as checked | warm twice, then reads behind caches are exact, also after an overwrite: 2/2 (site1 site2) |
| D1 | held as far as checked | quota is exact, follows a rename; du: 2/2 (files1 files2); a random tree against its local twin under faults: 1/1 run (tls) |
| D2 | held as far as checked | a snapshot keeps deleted data, and its deletion frees it: 1/1 (stores2) |
| D3 | held as far as checked | holds stop delete and purge; --all passes over; dry run: 2/2 (files1 files2); a random tree against its local twin under faults: 1/1 run (tls) |
| D4 | held as far as checked | holds stop delete and purge; --all passes over; dry run: 2/2 (files1 files2) |
| D5 | held as far as checked | render and read-only credentials through mounts; subtree follows; readable file refused: 2/2 (backup1 backup2) |
| D6 | held as far as checked | holds stop delete and purge; --all passes over; dry run: 2/2 (files1 files2) |
| D7 | held as far as checked | ACLs count at once, stay in snapshots; others cannot snapshot, purge, pin past them: 2/2 (files1 files2) |
| V1 | BROKEN | frames: gap, cut, open, mixed, since: 2/2 (files1 files2); README or limits: unseen death, forgotten pass, half a take; known: the project's reproducer fix-emptied-pass-is-forgotten still shows, 1/1 |
| V2 | broken (known, not rerun) | frames: gap, cut, open, mixed, since: 2/2 (files1 files2); README or limits: unseen death, forgotten pass, half a take |
| V3 | held as far as checked | frames: gap, cut, open, mixed, since: 2/2 (files1 files2) |
| V4 | held as far as checked | schedule takes one, skips unchanged, takes another after a change: 2/2 (files1 files2) |
| V5 | held as far as checked | schedule takes one, skips unchanged, takes another after a change: 2/2 (files1 files2) |
| V6 | held as far as checked | a snapshot keeps deleted data, and its deletion frees it: 1/1 (stores2) |
| V7 | held as far as checked | ACLs count at once, stay in snapshots; others cannot snapshot, purge, pin past them: 2/2 (files1 files2) |
| V8 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (files1 files2) |
| V9 | broken (known, not rerun) | frames: gap, cut, open, mixed, since: 2/2 (files1 files2); README or limits: unseen death, forgotten pass, half a take |
| V10 | held as far as checked | frames: gap, cut, open, mixed, since: 2/2 (files1 files2) |
| V11 | held as far as checked | frames: gap, cut, open, mixed, since: 2/2 (files1 files2) |
| V12 | held as far as checked | killed mount: its frame is unfinished, free at once; an rslave bind outlasts it: 2/2 (files1 files2) |
| V13 | held as far as checked | holds stop delete and purge; --all passes over; dry run: 2/2 (files1 files2) |
| W1 | held as far as checked | the console lists a shot with a gap, with a verdict: 1/1 (extra1) |
| W2 | not reached | no check of mine bears on it |
| W3 | not reached | no check of mine bears on it |
| W4 | held as far as checked | console needs its token; no plain listening beyond loopback; open directory refused: 1/1 (files2) |
| T1 | held as far as checked | render and read-only credentials through mounts; subtree follows; readable file refused: 2/2 (backup1 backup2); through an ordinary mount only |
| T2 | broken (known, not rerun) | render and read-only credentials through mounts; subtree follows; readable file refused: 2/2 (backup1 backup2); README or limits: a permit shows what was cut off; through an ordinary mount only |
| T3 | not reached | no check of mine bears on it |
| T4 | broken (known, not rerun) | README or limits: one machine can stall its credential |
| T5 | broken (known, not rerun) | README or limits: one machine can stall its credential |
| T6 | held as far as checked | render and read-only credentials through mounts; subtree follows; readable file refused: 2/2 (backup1 backup2) |
| T7 | not reached | no check of mine bears on it |
| T8 | not reached | no check of mine bears on it |
| T9 | held as far as checked | console needs its token; no plain listening beyond loopback; open directory refused: 1/1 (files2) |
| T10 | held as far as checked | ACLs count at once, stay in snapshots; others cannot snapshot, purge, pin past them: 2/2 (files1 files2) |
| T11 | held as far as checked | audit names the hold: 2/2 (backup1 backup2) |
| T12 | held as far as checked | console needs its token; no plain listening beyond loopback; open directory refused: 1/1 (files2) |
| T13 | held as far as checked | a revoked mount writes nothing: 2/2 (backup1 backup2) |
| T14 | held as far as checked | console needs its token; no plain listening beyond loopback; open directory refused: 1/1 (files2) |
| T15 | held as far as checked | a renewal keeps the session past the expiry; status warns; no self-revocation: 1/1 (more2) |
| T16 | not reached | no check of mine bears on it |
| T17 | not reached | no check of mine bears on it |
| T18 | held as far as checked | render and read-only credentials through mounts; subtree follows; readable file refused: 2/2 (backup1 backup2) |
| T19 | held as far as checked | a renewal keeps the session past the expiry; status warns; no self-revocation: 1/1 (more2) |
| T20 | held as far as checked | render and read-only credentials through mounts; subtree follows; readable file refused: 2/2 (backup1 backup2) |
| G1 | held as far as checked | Samba: latest close, put is seen, snapshot is a previous version: 2/2 (fence1 fence2) |
| G2 | held as far as checked | gateway paused 36 s during an upload: that fails, and a second user's put works while the first is idle: 2/2 (fence1 fence2) |
| G3 | held as far as checked | killed mount: its frame is unfinished, free at once; an rslave bind outlasts it: 2/2 (files1 files2) |
| Y1 | held as far as checked | a store and a meta away: saves go on, unhealthy, not safe to stop another meta: 2/2 (stores1 stores2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases) |
| Y2 | broken (known, not rerun) | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (fence1 fence2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases); README or limits: a mapped write holds up changes |
| Y3 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (fence1 fence2); two cuts of 27 to 29.7 s and one fence under load: 1/1 run (r3) |
| Y4 | held as far as checked | breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases); in r1 a store exited on a corrupt ext4, which the row allows |
| Y5 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 2/2 (own2 owntls2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases) |
| Y6 | held as far as checked | after disable, deleting everything frees all: 1/1 (stores2); breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases) |
| Y7 | held as far as checked | breadth's judge under faults: 5/5 finished runs (r2 r3 r4 tls leases) |
| Y8 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (files1 files2) |
| Y9 | broken (known, not rerun) | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (fence1 fence2); README or limits: a mapped write holds up changes |
| Y10 | broken (known, not rerun) | README or limits: a shard that the directory has left |
| Y11 | held as far as checked | `up` as root started every directed group's cluster; the tour and scripts/test were not run |
