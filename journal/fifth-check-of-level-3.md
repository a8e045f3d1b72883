# The fifth check of the promises, at bf9b0389

By an independent tester (a model), within one hour, on four cores that up to a dozen clusters shared. The verdicts are model-labelled.
"Held as far as checked" often rests on one or two samples of one clause, and a check counts for every id that it names. The ids of the known bugs are my reading of the README, and may be incomplete.
No second reader has checked the cases in which I corrected my own check. Disks were tmpfs, or ext4 on loop devices where they were frozen. No run had a power cut.

No run lost confirmed data, or read wrong bytes.

## Finds

Each has a reproducer, whose control without the trigger was right. The causes are from reading the code.

| | What happens | Rows | Seen | At ced2b657 |
|---|---|---|---|---|
| 1 | The disks of all three metas hang for over 30 s. Sound mounts whose files another wants are fenced, and lose accepted writes, with EIO | A10 S18 S20 | 4 of 7 | 2 of 2 |
| 2 | Two crews cannot reach each other for over 30 s. A sound mount is fenced in the same way, and `status` says "Healthy" | A10 S18 S20 O4 O5 | 4 of 4 | 1 of 1 |
| 3 | A directory's rename waits for an ancestor's crew, and holds up the shot's snapshot on that mount. If `mv` is killed, that mount's saves wait too | Y10 | 5 of 5 | Right |
| 4 | A snapshot waits for a crew that holds nothing of it, if its mount has an unconfirmed write there | Y10 | 6 of 6 | 2 of 2 |
| 5 | A valid rename gives EINVAL after another mount or a rollback has moved a directory above its starting point. A journal has this, and the README does not | S7 | 2 of 2, and 5 of 6 model runs with rollbacks | 1 of 1 |
| 6 | After coded data has moved to a narrower code, `status` goes on saying that the dead stores are not yet replaced | O5 O15 O46 | 4 of 4 | Has no narrowing |

## Every run

Names that begin with a- are of the fourth check's rig, unchanged. Those with b- are of the extended `again`. Fault counts include operators' commands.

| Run | What | Result |
|---|---|---|
| a- | The fourth check's `again`, 373 s | **Failed** through its tls run. All 72 directed checks passed |
| b- | The extended `again`, 357 s | **Failed** through its tls run, and finds 1 to 4. The other 109 directed checks passed |
| a-tls, b-tls | breadth, seed 403: TLS, coding, remounts, a twin tree; 30 and 28 faults | **Failed** both times, on time alone: 4 and 5 calls took 5.0 to 7.3 s, mostly readings of whole trees. No wrong answer. My other clusters shared the cores. Cause not found |
| tls-alone | The same, once, with nothing else on the cores; 30 faults | Passed. That points to the crowding, and does not cancel the two failures |
| a-leases, b-leases | Seed 402: leases, pins, mappings, locks, rollbacks, drains, new shards | Passed, 34 and 37 faults |
| hot | Seed 504: 12 stores, 12 mounts, proxies | Passed, 21 faults |
| fences | Seed 505: leases, large writes, fences, a killed mount | Passed, 11 faults, 8 excused errors |
| own, owntls (a- and b-) | Each snapshot must be one instant of two writers | Passed: 30,511 steps, 1,905 snapshots, 98 faults |
| moves1, b-moves | A new model: directories move and swap, with links and snapshots, while whole crews are paused or killed. The second has rollbacks | Passed: 18 outages, 465 snapshots read |
| moves2, 3, 4 | With rollbacks; leases, or TLS and 8 shards | **Failed** with find 5, which stopped one or two workers. No other wrong answer in 1,085 snapshots. Not counted in the table |
| moves5, 6 | The same seeds. A false EINVAL now fails a check of its own, and the rename is repeated on another mount | **Failed** that check, three times each. The rest passed: 27 outages, 764 snapshots |
| crewdown1, 2, -old | Exploring what waits for a paused crew | **Failed**: find 4 in all, find 3 in the second. Not counted in the table |
| crewdown5a | The same as directed checks, and an aborted rollback | Checks 3 and 4 **failed** (finds 3 and 4). Two passed |
| racks1 | Stores die in racks | One case passed. Three **void**: I waited for "healthy", which a dead store rules out |
| racks2 | The same, judged once `status` says "replaced" | Six cases passed: all copies in three racks, or coded, and readable without two. coded2 **failed** (find 6) |
| look1 | coded2 again, to look; no verdict | Find 6. `fsck` found nothing missing, and removing the dead stores worked |
| outage1, 2 | A crew is away for long | **Void**: my script started a child while it had files open on that crew, and hung |
| outage3, 4, 5 | A crew paused for 100 s, and two killed for 45 s | Passed |
| outage6 | Two crews cut apart | **Void**: no commit crossed the cut |
| outage7 | The same, with writes in turn to both | **Failed** (find 2) |
| frozen1, 2 | The metas' disks hang | **Void**: the writer had no lease when they did |
| frozen3, 4, 5 | One crew of three, all three metas, and two of three | Passed |
| frozen6, b-frozen | All three metas | **Failed** (find 1) |
| rows5a | Rows that were not reached before | 12 passed. Check 9 **void**: I expected a mirror's lag of exactly 0 with nothing waiting, where it is the time since the last look. It now allows 2 s |
| disks5a, guards5a, coding5a, hung5a, first5a, trash5a, extra5, full5, early5 | Directed groups | Passed |
| Find 6's reproducer, first four runs | | **Void**: a missing key in my script |
| known | 24 of the project's reproducers of open bugs, once each | 22 still show. fix6-published-shot-is-unchecked-for-others and fix8-open-goes-stale-after-a-chmod-in-a-container said "right"; I did not look into why |

## Verdicts

264 rows:
218 held as far as checked, 24 broken (known, not rerun), 18 BROKEN, 4 not reached.

| Id | Verdict | How checked: passed/samples (runs) |
|---|---|---|
| B1 | broken (known, not rerun) | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences); README or limits: a read into a mapping, a dropped mapped write, a very slow link |
| B2 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences) |
| B3 | broken (known, not rerun) | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences); README or limits: a truncation without earlier mapped writes |
| B4 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); own model: directories move, with links and snapshots, while whole crews are paused or killed: 4/4 (b-moves moves1 moves5 moves6); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences) |
| B5 | held as far as checked | two stores wiped: coded data reads, and heals: 2/2 (a-stores b-stores); repair after stores die, case one: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case two: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case three: once repaired, all is in three racks, and reads without two: 1/1 (b-racks); repair after stores die, case coded: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case wiped: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); repair after stores die, case three: once healthy, all is in three racks, and reads without two: 1/1 (racks1); repair after stores die, case rack: once repaired, all is in three racks, and reads without two: 1/1 (racks2); repair after stores die, case flap: once repaired, all is in three racks, and reads without two: 1/1 (racks2); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences) |
| B6 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (a-fence b-fence) |
| B7 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (a-fence b-fence); a pause of 29 s, three fences and a killed mount under load: 1/1 run (fences) |
| B8 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); the brief's scale was not tried |
| B9 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); own model: directories move, with links and snapshots, while whole crews are paused or killed: 4/4 (b-moves moves1 moves5 moves6) |
| B10 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (a-fence b-fence); own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls) |
| B11 | held as far as checked | 2,000 snapshots: a save under 1 s, a deleted one's data freed in 20 s (bytes of the context not measured): 2/2 (a-many b-many) |
| B12 | broken (known, not rerun) | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); own model: directories move, with links and snapshots, while whole crews are paused or killed: 4/4 (b-moves moves1 moves5 moves6); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences); README or limits: the wrong answers of the README |
| B13 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences) |
| B14 | broken (known, not rerun) | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences); README or limits: a read into a mapping, a dropped mapped write, a very slow link |
| S1 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences) |
| S2 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); own model: directories move, with links and snapshots, while whole crews are paused or killed: 4/4 (b-moves moves1 moves5 moves6); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences) |
| S3 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls) |
| S4 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files) |
| S5 | BROKEN | single writes of up to 32 MiB in snapshots: 1/1 run (fences); README or limits: half of a stalled or untraced write in a snapshot; the project's reproducer fix3-ring-of-copies-puts-half-a-write-in-a-snapshot still shows |
| S6 | broken (known, not rerun) | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files); appends, shared pages and locked counters under faults: 5/5 runs (tls, leases); README or limits: a read into a mapping, a dropped mapped write, a very slow link |
| S7 | BROKEN | no valid rename of that run gave EINVAL: 2/4 (b-moves moves4 moves5 moves6); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences); README or limits: '..' of a moved directory, two calls taken for one; find 5 |
| S8 | held as far as checked | breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences) |
| S9 | held as far as checked | appends, shared pages and locked counters under faults: 5/5 runs (tls, leases) |
| S10 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files); live reads and held descriptors under read leases and faults: 2/2 runs (leases) |
| S11 | held as far as checked | breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences) |
| S12 | held as far as checked | beside a paused lease holder, five times: a create takes under 0.6 s, a close and a snapshot under 0.25 s: 2/2 (b-rows rows5a) |
| S13 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (a-fence b-fence); a crew is away for long (0.kill.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage4); a crew is away for long (2.kill.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage5); a crew is away for long (2.pause.100): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage3) |
| S14 | broken (known, not rerun) | appends, shared pages and locked counters under faults: 5/5 runs (tls, leases); README or limits: an unseen RWF_APPEND after a truncation |
| S15 | BROKEN | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (a-fence b-fence); appends, shared pages and locked counters under faults: 5/5 runs (tls, leases); README or limits: a rollback frees a remade lock file; the project's reproducer fix-rollback-frees-a-remade-lock-file still shows |
| S16 | broken (known, not rerun) | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files); appends, shared pages and locked counters under faults: 5/5 runs (tls, leases); README or limits: a mapping misses its own mount's stores |
| S17 | BROKEN | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files); a crew is paused for 40 s: no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (b-outage); a crew is away for long (0.kill.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage4); a crew is away for long (2.kill.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage5); a crew is away for long (2.pause.100): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage3); metas' disks hang for long (2.freeze.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (frozen3); metas' disks hang for long (0.freeze.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (frozen4); metas' disks hang for long (0.freeze2.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (frozen5); README or limits: a replaced file goes stale on a limited mount; the project's reproducer client-replaced-shared-file-goes-stale still shows |
| S18 | BROKEN | metas' disks hang for long (0.freeze.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/3 (b-frozen frozen4 frozen6); all metas paused: calls wait, a kill ends one in 1 s, status exits 1: 2/2 (a-backup b-backup); own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); a crew is paused for 40 s: no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (b-outage); own model: directories move, with links and snapshots, while whole crews are paused or killed: 4/4 (b-moves moves1 moves5 moves6); two crews cannot reach each other for 40 s: no sound mount is fenced: 0/1 (b-outage); a crew is away for long (0.kill.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage4); a crew is away for long (2.kill.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage5); a crew is away for long (2.pause.100): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage3); a crew is away for long (2.split.45): no sound mount is fenced, though its log is stuck and its file is wanted: 0/1 (outage7); metas' disks hang for long (2.freeze.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (frozen3); metas' disks hang for long (0.freeze2.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (frozen5); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences); finds 1 and 2 |
| S19 | broken (known, not rerun) | all metas paused: calls wait, a kill ends one in 1 s, status exits 1: 2/2 (a-backup b-backup); README or limits: a killed mapper waits |
| S20 | BROKEN | a 26 s pause loses neither write nor lock: 2/2 (a-fence b-fence); metas' disks hang for long (0.freeze.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/3 (b-frozen frozen4 frozen6); a crew is paused for 40 s: no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (b-outage); two crews cannot reach each other for 40 s: no sound mount is fenced: 0/1 (b-outage); a crew is away for long (0.kill.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage4); a crew is away for long (2.kill.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage5); a crew is away for long (2.pause.100): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage3); a crew is away for long (2.split.45): no sound mount is fenced, though its log is stuck and its file is wanted: 0/1 (outage7); metas' disks hang for long (2.freeze.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (frozen3); metas' disks hang for long (0.freeze2.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (frozen5); a pause of 29 s, three fences and a killed mount under load: 1/1 run (fences); README or limits: a short pause costs another mount its mapped write; finds 1 and 2 |
| S21 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (a-fence b-fence) |
| S22 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (a-fence b-fence); a loss with no report: stuck, listed, reset by path; a pinned task fails and its mount goes on: 2/2 (a-fence b-fence) |
| S23 | held as far as checked | metas paused for 38 s: a write waits, close under signals gives no EINTR, nobody is fenced: 2/2 (b-rows rows5a) |
| S24 | held as far as checked | killed mount: its frame is unfinished, free at once; an rslave bind outlasts it: 2/2 (a-files b-files); a pause of 29 s, three fences and a killed mount under load: 1/1 run (fences) |
| S25 | held as far as checked | ENOSPC comes from write; close succeeds; all accepted bytes are there; deleting frees room: 1/1 (full5) |
| S26 | held as far as checked | .snap rules, EROFS, attributes, inodes, follows a rename: 2/2 (a-files b-files) |
| S27 | held as far as checked | .snap rules, EROFS, attributes, inodes, follows a rename: 2/2 (a-files b-files) |
| S28 | held as far as checked | .snap rules, EROFS, attributes, inodes, follows a rename: 2/2 (a-files b-files); own model: directories move, with links and snapshots, while whole crews are paused or killed: 4/4 (b-moves moves1 moves5 moves6) |
| S29 | held as far as checked | .snap rules, EROFS, attributes, inodes, follows a rename: 2/2 (a-files b-files); a random tree against its local twin under faults: 3/3 runs (tls) |
| S30 | held as far as checked | .snap rules, EROFS, attributes, inodes, follows a rename: 2/2 (a-files b-files) |
| S31 | held as far as checked | holds stop delete and purge; --all passes over; dry run: 2/2 (a-files b-files) |
| S32 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files) |
| S33 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (a-files b-files); a random tree against its local twin under faults: 3/3 runs (tls) |
| S34 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (a-files b-files); rollbacks beside writers and readers under faults: 5/5 runs (tls, leases) |
| S35 | held as far as checked | rollbacks beside writers and readers under faults: 5/5 runs (tls, leases) |
| S36 | held as far as checked | rollbacks beside writers and readers under faults: 5/5 runs (tls, leases) |
| S37 | held as far as checked | rollbacks beside writers and readers under faults: 5/5 runs (tls, leases) |
| S38 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files); rollbacks beside writers and readers under faults: 5/5 runs (tls, leases) |
| S39 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (a-files b-files); a random tree against its local twin under faults: 3/3 runs (tls) |
| S40 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (a-files b-files); a random tree against its local twin under faults: 3/3 runs (tls) |
| S41 | held as far as checked | quota is exact, follows a rename; du: 2/2 (a-files b-files) |
| S42 | held as far as checked | quota is exact, follows a rename; du: 2/2 (a-files b-files) |
| S43 | held as far as checked | quota is exact, follows a rename; du: 2/2 (a-files b-files) |
| S44 | held as far as checked | 1 PiB, 255-byte names, setuid cleared: 2/2 (a-files b-files); too long a name and too many attributes are refused, and the mount goes on (through a mount only): 2/2 (b-guards guards5a) |
| S45 | broken (known, not rerun) | 1 PiB, 255-byte names, setuid cleared: 2/2 (a-files b-files); README or limits: setgid and others in a container |
| S46 | broken (known, not rerun) | a user's mount serves only that user: 1/1 (full5); README or limits: setgid and others in a container |
| S47 | held as far as checked | library: each save is seen, and is in the next snapshot only, while a meta and a store are killed: 2/2 (b-rows rows5a) |
| S48 | held as far as checked | appends, shared pages and locked counters under faults: 5/5 runs (tls, leases) |
| S49 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files); rollbacks beside writers and readers under faults: 5/5 runs (tls, leases) |
| S50 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (a-files b-files); rollbacks beside writers and readers under faults: 5/5 runs (tls, leases) |
| S51 | held as far as checked | a rollback at a terminal asks again after a second save, and after a new file: 2/2 (b-rows rows5a) |
| S52 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files) |
| S53 | broken (known, not rerun) | appends, shared pages and locked counters under faults: 5/5 runs (tls, leases); README or limits: half of a stalled or untraced write in a snapshot |
| S54 | not reached | withdrawn with --kernel-cache (CHANGELOG.md) |
| S55 | BROKEN | ACLs count at once, stay in snapshots; others cannot snapshot, purge, pin past them: 2/2 (a-files b-files); README or limits: a mount's top keeps an old ACL; the project's reproducer connector-mount-point-keeps-an-old-acl still shows |
| S56 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files); a random tree against its local twin under faults: 3/3 runs (tls) |
| S57 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files); a random tree against its local twin under faults: 3/3 runs (tls) |
| S58 | held as far as checked | killed mount: its frame is unfinished, free at once; an rslave bind outlasts it: 2/2 (a-files b-files) |
| S59 | held as far as checked | ENOSPC comes from write; close succeeds; all accepted bytes are there; deleting frees room: 1/1 (full5) |
| S60 | broken (known, not rerun) | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files); appends, shared pages and locked counters under faults: 5/5 runs (tls, leases); README or limits: a truncation without earlier mapped writes |
| S61 | held as far as checked | two mappings and a writer share two pages, and no byte is undone; nor is a truncation: 2/2 (b-rows rows5a) |
| S62 | held as far as checked | mounts without leases gave no old answer through pauses: 3/3 runs (tls) |
| S63 | held as far as checked | metas paused for 38 s: a write waits, close under signals gives no EINTR, nobody is fenced: 2/2 (b-rows rows5a); after a lost lock changes give EIO until the holder closes: 2/2 (b-rows rows5a) |
| S64 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files) |
| S65 | held as far as checked | an ambiguous name is refused: 2/2 (a-files b-files) |
| S66 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (a-files b-files) |
| S67 | held as far as checked | a diff of one change takes about as long among 12,800 files as among 100: 2/2 (b-rows rows5a) |
| S68 | not reached | withdrawn with --kernel-cache (CHANGELOG.md) |
| S69 | held as far as checked | ACLs count at once, stay in snapshots; others cannot snapshot, purge, pin past them: 2/2 (a-files b-files) |
| S70 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (a-fence b-fence); killed mount: its frame is unfinished, free at once; an rslave bind outlasts it: 2/2 (a-files b-files) |
| S71 | held as far as checked | reading a snapshot, a clone and a renamed file fetches nothing again (the cache's size was not checked): 2/2 (b-rows rows5a) |
| S72 | held as far as checked | SQLite from two mounts: 2/2 (a-files b-files) |
| A1 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls) |
| A2 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); own model: directories move, with links and snapshots, while whole crews are paused or killed: 4/4 (b-moves moves1 moves5 moves6) |
| A3 | held as far as checked | a snapshot keeps deleted data, and its deletion frees it: 2/2 (a-stores b-stores); after those moves, purging everything frees all: 7/7 (b-moves moves1 moves2 moves3 moves4 moves5 moves6) |
| A4 | held as far as checked | 40 snapshots beside a paused writer with staged data stay right; fsck is clean: 2/2 (b-rows rows5a); no false context was sent |
| A5 | held as far as checked | rotten cache files give right bytes: 2/2 (a-site b-site); rot in one store: fsck finds it or it is mended; reads are right: 1/1 (full5) |
| A6 | held as far as checked | three copies, fsck 0, status in 3 s: 2/2 (a-stores b-stores) |
| A7 | held as far as checked | a store and a meta away: saves go on, unhealthy, not safe to stop another meta: 2/2 (a-stores b-stores) |
| A8 | held as far as checked | 213 reads through proxies among 21 faults of stores, with no wrong answer: 1/1 run (hot) |
| A9 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls) |
| A10 | BROKEN | metas' disks hang for long (0.freeze.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/3 (b-frozen frozen4 frozen6); metas paused for 38 s: a write waits, close under signals gives no EINTR, nobody is fenced: 2/2 (b-rows rows5a); a crew is paused for 40 s: no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (b-outage); two crews cannot reach each other for 40 s: no sound mount is fenced: 0/1 (b-outage); a crew is away for long (0.kill.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage4); a crew is away for long (2.kill.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage5); a crew is away for long (2.pause.100): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (outage3); a crew is away for long (2.split.45): no sound mount is fenced, though its log is stuck and its file is wanted: 0/1 (outage7); metas' disks hang for long (2.freeze.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (frozen3); metas' disks hang for long (0.freeze2.45): no sound mount is fenced, though its log is stuck and its file is wanted: 1/1 (frozen5); finds 1 and 2 |
| A11 | held as far as checked | live reads and held descriptors under read leases and faults: 2/2 runs (leases) |
| A12 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls) |
| A13 | broken (known, not rerun) | a crew on old disks begins a recovery; the right disks bring back the file and its snapshot: 2/2 (b-disks disks5a); README or limits: a crew put back with its memory |
| A14 | held as far as checked | 80 shots at depth 8 spread over all four shards: 2/2 (b-rows rows5a) |
| A15 | broken (known, not rerun) | README or limits: a crew put back with its memory |
| A16 | held as far as checked | 3+2 with six stores; under 1.9 bytes a byte: 2/2 (a-stores b-stores); repair after stores die, case one: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case two: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case three: once repaired, all is in three racks, and reads without two: 1/1 (b-racks); repair after stores die, case coded: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case wiped: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); stores and metas are killed eight times while data is coded; all reads right, and fsck is clean: 2/2 (b-coding coding5a); repair after stores die, case three: once healthy, all is in three racks, and reads without two: 1/1 (racks1); repair after stores die, case rack: once repaired, all is in three racks, and reads without two: 1/1 (racks2); repair after stores die, case flap: once repaired, all is in three racks, and reads without two: 1/1 (racks2) |
| A17 | not reached | no check of mine bears on it |
| A18 | broken (known, not rerun) | 2,000 snapshots: a save under 1 s, a deleted one's data freed in 20 s (bytes of the context not measured): 2/2 (a-many b-many); README or limits: a context of over 7 bytes |
| A19 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls) |
| A20 | broken (known, not rerun) | README or limits: the first objects travel three times |
| O1 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls) |
| O2 | BROKEN | empty metas found nothing unasked; an early mount's caller waits, and goes on once founded: 3/3 (a-more b-more early5); README or limits: an early lookup cannot be killed; the project's reproducer unseen-early-lookup-cannot-be-killed still shows |
| O3 | held as far as checked | a save takes under 1 s after a meta is stopped or killed: 8/8 (a-pause b-pause); own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls) |
| O4 | BROKEN | three copies, fsck 0, status in 3 s: 2/2 (a-stores b-stores); a store and a meta away: saves go on, unhealthy, not safe to stop another meta: 2/2 (a-stores b-stores); repair after stores die, case one: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case two: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case three: once repaired, all is in three racks, and reads without two: 1/1 (b-racks); repair after stores die, case coded: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case wiped: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case three: once healthy, all is in three racks, and reads without two: 1/1 (racks1); repair after stores die, case rack: once repaired, all is in three racks, and reads without two: 1/1 (racks2); repair after stores die, case flap: once repaired, all is in three racks, and reads without two: 1/1 (racks2); ENOSPC comes from write; close succeeds; all accepted bytes are there; deleting frees room: 1/1 (full5); find 2: healthy while two crews are cut apart |
| O5 | BROKEN | three copies, fsck 0, status in 3 s: 2/2 (a-stores b-stores); finds 2 and 6 |
| O6 | held as far as checked | all copies lost: EIO, and fsck names the file: 2/2 (a-recover b-recover); rot in one store: fsck finds it or it is mended; reads are right: 1/1 (full5) |
| O7 | held as far as checked | a rollback that is stalled by a paused crew is aborted: unchanged, no undo snapshot, free to change: 2/2 (b-crewdown crewdown5a) |
| O8 | held as far as checked | after clients fence, a write fails: 1/1 (extra5) |
| O9 | held as far as checked | a rotten disk cache gives right bytes after a restart: 2/2 (a-more b-more) |
| O10 | held as far as checked | a rotten disk cache gives right bytes after a restart: 2/2 (a-more b-more) |
| O11 | held as far as checked | in that run no call took over 0.4 s; I do not know that a silent proxy was met |
| O12 | held as far as checked | drain and remove; the store exits; data is right: 2/2 (a-stores b-stores); 9 drains under load (leases) |
| O13 | held as far as checked | a drain that leaves four domains for 3+2 is refused: 2/2 (a-stores b-stores) |
| O14 | held as far as checked | a dead store is replaced after a minute: 2/2 (a-recover b-recover); repair after stores die, case one: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case two: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case three: once repaired, all is in three racks, and reads without two: 1/1 (b-racks); repair after stores die, case coded: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case wiped: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case three: once healthy, all is in three racks, and reads without two: 1/1 (racks1); repair after stores die, case rack: once repaired, all is in three racks, and reads without two: 1/1 (racks2); repair after stores die, case flap: once repaired, all is in three racks, and reads without two: 1/1 (racks2); shares were printed, and not judged against the 5% |
| O15 | BROKEN | a dead store is replaced after a minute: 2/2 (a-recover b-recover); repair after stores die, case one: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case two: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case three: once repaired, all is in three racks, and reads without two: 1/1 (b-racks); repair after stores die, case coded: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case wiped: once repaired, all is in three racks, and reads without two: 2/2 (b-racks racks2); repair after stores die, case three: once healthy, all is in three racks, and reads without two: 1/1 (racks1); repair after stores die, case rack: once repaired, all is in three racks, and reads without two: 1/1 (racks2); repair after stores die, case flap: once repaired, all is in three racks, and reads without two: 1/1 (racks2); repair after stores die, case coded2: once repaired, all is in three racks, and reads without two: 0/1 (racks2); find 6, in what status says; the data was repaired |
| O16 | held as far as checked | drain and remove; the store exits; data is right: 2/2 (a-stores b-stores) |
| O17 | held as far as checked | all copies lost: EIO, and fsck names the file: 2/2 (a-recover b-recover) |
| O18 | held as far as checked | a save takes under 1 s after a meta is stopped or killed: 8/8 (a-pause b-pause); rolling upgrade from the last release by kills; finish waits; old mounts work; old server refused after: 2/2 (a-more b-more) |
| O19 | held as far as checked | rolling upgrade from the last release by kills; finish waits; old mounts work; old server refused after: 2/2 (a-more b-more) |
| O20 | held as far as checked | a shard is added: 2/2 (a-backup b-backup); 6 shards added under load and faults (leases) |
| O21 | held as far as checked | two metas emptied: nothing without the flag; forced recovery keeps files: 2/2 (a-recover b-recover) |
| O22 | held as far as checked | two metas emptied: nothing without the flag; forced recovery keeps files: 2/2 (a-recover b-recover) |
| O23 | held as far as checked | rolling upgrade from the last release by kills; finish waits; old mounts work; old server refused after: 2/2 (a-more b-more); the last release is killed in a rollback, and the new one ten times as it starts: all or nothing, and the snapshot is whole: 2/2 (b-first first5a) |
| O24 | held as far as checked | empty metas found nothing unasked; an early mount's caller waits, and goes on once founded: 3/3 (a-more b-more early5) |
| O25 | held as far as checked | all crash, and the metas start on older disks: the save goes to the trash, and returns with the right disks: 2/2 (b-trash trash5a) |
| O26 | held as far as checked | one replica's record is changed on disk: fsck fails, status unhealthy: 2/2 (a-differ b-differ); after a meta's restart it is still outvoted, and 20 reads on a restarted mount are right: 6/6 (a-differ b-differ); the unasked pass every 15 minutes was not awaited |
| O27 | held as far as checked | restore after all metas are lost: deleted file, hold and revocation are back: 2/2 (a-backup b-backup); a backup from before the coding restores, and is accepted: 2/2 (b-coding coding5a); a backup under load and faults, then a restore that was judged: 2/2 runs (tls) |
| O28 | held as far as checked | a backup under load and faults, then a restore that was judged: 2/2 runs (tls) |
| O29 | held as far as checked | keep 2; verify finds damage; not into a mount: 2/2 (a-backup b-backup); restore after all metas are lost: deleted file, hold and revocation are back: 2/2 (a-backup b-backup) |
| O30 | held as far as checked | restore after all metas are lost: deleted file, hold and revocation are back: 2/2 (a-backup b-backup) |
| O31 | held as far as checked | after a restore, a meta's old disk changes nothing: 2/2 (b-disks disks5a) |
| O32 | held as far as checked | two stores wiped: coded data reads, and heals: 2/2 (a-stores b-stores); coding under faults, then two stores wiped: 3/3 runs (tls) |
| O33 | held as far as checked | remount keeps pid, descriptor and lock; refused to others: 2/2 (a-files b-files); 21 remounts under load (tls) |
| O34 | held as far as checked | a store and a meta away: saves go on, unhealthy, not safe to stop another meta: 2/2 (a-stores b-stores) |
| O35 | held as far as checked | a store and a meta away: saves go on, unhealthy, not safe to stop another meta: 2/2 (a-stores b-stores) |
| O36 | broken (known, not rerun) | saves take under 1 s beside a meta paused for 2.5 s: 12/12 (a-pause b-pause); a save takes under 1 s after a meta is stopped or killed: 8/8 (a-pause b-pause); README or limits: a paused meta delays a save past 1 s |
| O37 | held as far as checked | a store on a frozen ext4 is down within 20 s, and saves go on: 2/2 (b-hung hung5a); each meta's ext4 is frozen in turn: saves on all shards take under 10 s: 2/2 (b-hung hung5a) |
| O38 | held as far as checked | three stores of four are dead: no give-up before they are out, and no removal: 2/2 (b-disks disks5a) |
| O39 | held as far as checked | a store rebuilds a lost index: 2/2 (a-recover b-recover) |
| O40 | held as far as checked | rot in one store: fsck finds it or it is mended; reads are right: 1/1 (full5) |
| O41 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls) |
| O42 | held as far as checked | a crew on old disks begins a recovery; the right disks bring back the file and its snapshot: 2/2 (b-disks disks5a) |
| O43 | held as far as checked | two metas emptied: nothing without the flag; forced recovery keeps files: 2/2 (a-recover b-recover) |
| O44 | held as far as checked | one replica's record is changed on disk: fsck fails, status unhealthy: 2/2 (a-differ b-differ); after a meta's restart it is still outvoted, and 20 reads on a restarted mount are right: 6/6 (a-differ b-differ); an emptied meta does not get the outvoted one's records; refilling heals: 2/2 (a-differ b-differ); a crew with no majority was not tried |
| O45 | held as far as checked | three copies, fsck 0, status in 3 s: 2/2 (a-stores b-stores); own model: directories move, with links and snapshots, while whole crews are paused or killed: 4/4 (b-moves moves1 moves5 moves6) |
| O46 | BROKEN | three copies, fsck 0, status in 3 s: 2/2 (a-stores b-stores); all metas paused: calls wait, a kill ends one in 1 s, status exits 1: 2/2 (a-backup b-backup); find 6 |
| O47 | held as far as checked | a loss with no report: stuck, listed, reset by path; a pinned task fails and its mount goes on: 2/2 (a-fence b-fence) |
| O48 | held as far as checked | top names the busy directory: 2/2 (a-more b-more) |
| O49 | BROKEN | a snapshot keeps deleted data, and its deletion frees it: 2/2 (a-stores b-stores); README or limits: a backup keeps removed files' space; the project's reproducer ops-new-backup-keeps-deleted-data still shows |
| O50 | held as far as checked | the package's scripts, with a mock systemctl: only a removal stops servers (no package was installed): 2/2 (b-rows rows5a) |
| O51 | not reached | no check of mine bears on it |
| E1 | held as far as checked | 3+2 with six stores; under 1.9 bytes a byte: 2/2 (a-stores b-stores) |
| E2 | held as far as checked | 3+2 with six stores; under 1.9 bytes a byte: 2/2 (a-stores b-stores); coding under faults, then two stores wiped: 3/3 runs (tls) |
| E3 | held as far as checked | stores and metas are killed eight times while data is coded; all reads right, and fsck is clean: 2/2 (b-coding coding5a) |
| E4 | held as far as checked | two stores wiped: coded data reads, and heals: 2/2 (a-stores b-stores) |
| E5 | held as far as checked | after disable, deleting everything frees all: 2/2 (a-stores b-stores) |
| E6 | held as far as checked | a drain that leaves four domains for 3+2 is refused: 2/2 (a-stores b-stores) |
| E7 | held as far as checked | a backup from before the coding restores, and is accepted: 2/2 (b-coding coding5a) |
| H1 | held as far as checked | keep 2; verify finds damage; not into a mount: 2/2 (a-backup b-backup) |
| H2 | held as far as checked | keep 2; verify finds damage; not into a mount: 2/2 (a-backup b-backup) |
| H3 | held as far as checked | restore after all metas are lost: deleted file, hold and revocation are back: 2/2 (a-backup b-backup); a backup under load and faults, then a restore that was judged: 2/2 runs (tls) |
| H4 | held as far as checked | restore after all metas are lost: deleted file, hold and revocation are back: 2/2 (a-backup b-backup) |
| H5 | held as far as checked | restore after all metas are lost: deleted file, hold and revocation are back: 2/2 (a-backup b-backup) |
| H6 | held as far as checked | restic: second backup has a file that kept size and time; restores: 1/1 (extra5) |
| U1 | held as far as checked | rolling upgrade from the last release by kills; finish waits; old mounts work; old server refused after: 2/2 (a-more b-more) |
| U2 | held as far as checked | rolling upgrade from the last release by kills; finish waits; old mounts work; old server refused after: 2/2 (a-more b-more) |
| U3 | held as far as checked | the last release is killed in a rollback, and the new one ten times as it starts: all or nothing, and the snapshot is whole: 2/2 (b-first first5a) |
| U4 | held as far as checked | remount keeps pid, descriptor and lock; refused to others: 2/2 (a-files b-files) |
| U5 | held as far as checked | remount keeps pid, descriptor and lock; refused to others: 2/2 (a-files b-files) |
| I1 | held as far as checked | sync equals by rsync; extras; checksum; snapshots: 2/2 (a-files b-files); a random tree against its local twin under faults: 3/3 runs (tls) |
| I2 | held as far as checked | sync equals by rsync; extras; checksum; snapshots: 2/2 (a-files b-files) |
| I3 | held as far as checked | sync equals by rsync; extras; checksum; snapshots: 2/2 (a-files b-files) |
| I4 | held as far as checked | sync names what it cannot keep and goes on: 2/2 (a-files b-files) |
| I5 | held as far as checked | sync equals by rsync; extras; checksum; snapshots: 2/2 (a-files b-files) |
| M1 | held as far as checked | mirror: equal, keeps copies, holds, stops on a change, --overwrite keeps it: 2/2 (a-files b-files); a random tree against its local twin under faults: 3/3 runs (tls) |
| M2 | held as far as checked | mirror: equal, keeps copies, holds, stops on a change, --overwrite keeps it: 2/2 (a-files b-files) |
| M3 | held as far as checked | mirror: equal, keeps copies, holds, stops on a change, --overwrite keeps it: 2/2 (a-files b-files) |
| M4 | held as far as checked | a rename sends no data; failing back keeps the unsent file (one cluster): 1/1 (extra5) |
| M5 | held as far as checked | a destination over quota gets no copy, --once exits 1, the lag is the oldest's age, and it catches up: 1/1 (b-rows) |
| M6 | held as far as checked | a rename sends no data; failing back keeps the unsent file (one cluster): 1/1 (extra5) |
| M7 | held as far as checked | mirror: equal, keeps copies, holds, stops on a change, --overwrite keeps it: 2/2 (a-files b-files) |
| M8 | held as far as checked | a destination over quota gets no copy, --once exits 1, the lag is the oldest's age, and it catches up: 1/1 (b-rows) |
| N1 | held as far as checked | pinned tasks under faults: 5/5 runs (tls, leases) |
| N2 | held as far as checked | pin: statuses, EROFS, unnamed path, hidden: 2/2 (a-files b-files); pinned tasks under faults: 5/5 runs (tls, leases) |
| N3 | held as far as checked | a rollback that discards a task's write fails it: 1/1 (extra5); pinned tasks under faults: 5/5 runs (tls, leases) |
| N4 | BROKEN | ACLs count at once, stay in snapshots; others cannot snapshot, purge, pin past them: 2/2 (a-files b-files); README or limits: a user's pinned task drops ACLs; the project's reproducer client-pinned-task-cannot-copy-acls still shows |
| N5 | held as far as checked | two tasks share a pin, which goes within 40 s: 1/1 (extra5) |
| N6 | held as far as checked | a loss with no report: stuck, listed, reset by path; a pinned task fails and its mount goes on: 2/2 (a-fence b-fence) |
| N7 | held as far as checked | pin: statuses, EROFS, unnamed path, hidden: 2/2 (a-files b-files) |
| N8 | held as far as checked | pin: statuses, EROFS, unnamed path, hidden: 2/2 (a-files b-files) |
| N9 | held as far as checked | a pinned task rereads with all servers paused: 2/2 (a-more b-more) |
| N10 | held as far as checked | pin: statuses, EROFS, unnamed path, hidden: 2/2 (a-files b-files) |
| N11 | held as far as checked | a rollback that discards a task's write fails it: 1/1 (extra5) |
| N12 | held as far as checked | mount --snapshot: 2/2 (a-files b-files) |
| C1 | held as far as checked | warm twice, then reads behind caches are exact, also after an overwrite: 2/2 (a-site b-site) |
| C2 | held as far as checked | reads are right beside a paused cache (under 5 s), and with both dead; warm then fails: 2/2 (a-site b-site); rotten cache files give right bytes: 2/2 (a-site b-site) |
| C3 | held as far as checked | two mounts read 48 MiB: the link carries under 1.15 times that: 2/2 (a-site b-site) |
| C4 | held as far as checked | warm twice, then reads behind caches are exact, also after an overwrite: 2/2 (a-site b-site) |
| C5 | held as far as checked | 48 MiB fetched over 20 Mbit/s with a 4 s queue: no whole save takes as long as that queue: 2/2 (a-site b-site) |
| C6 | held as far as checked | warm twice, then reads behind caches are exact, also after an overwrite: 2/2 (a-site b-site) |
| D1 | held as far as checked | quota is exact, follows a rename; du: 2/2 (a-files b-files); own model: directories move, with links and snapshots, while whole crews are paused or killed: 4/4 (b-moves moves1 moves5 moves6); a random tree against its local twin under faults: 3/3 runs (tls) |
| D2 | held as far as checked | a snapshot keeps deleted data, and its deletion frees it: 2/2 (a-stores b-stores) |
| D3 | held as far as checked | holds stop delete and purge; --all passes over; dry run: 2/2 (a-files b-files); a random tree against its local twin under faults: 3/3 runs (tls) |
| D4 | held as far as checked | holds stop delete and purge; --all passes over; dry run: 2/2 (a-files b-files) |
| D5 | held as far as checked | render and read-only credentials through mounts; subtree follows; readable file refused: 2/2 (a-backup b-backup) |
| D6 | held as far as checked | holds stop delete and purge; --all passes over; dry run: 2/2 (a-files b-files) |
| D7 | held as far as checked | ACLs count at once, stay in snapshots; others cannot snapshot, purge, pin past them: 2/2 (a-files b-files) |
| V1 | broken (known, not rerun) | frames: gap, cut, open, mixed, since: 2/2 (a-files b-files); README or limits: unseen deaths, mixed takes |
| V2 | broken (known, not rerun) | frames: gap, cut, open, mixed, since: 2/2 (a-files b-files); README or limits: unseen deaths, mixed takes |
| V3 | held as far as checked | frames: gap, cut, open, mixed, since: 2/2 (a-files b-files) |
| V4 | held as far as checked | schedule takes one, skips unchanged, takes another after a change: 2/2 (a-files b-files) |
| V5 | held as far as checked | schedule takes one, skips unchanged, takes another after a change: 2/2 (a-files b-files) |
| V6 | held as far as checked | a snapshot keeps deleted data, and its deletion frees it: 2/2 (a-stores b-stores) |
| V7 | held as far as checked | ACLs count at once, stay in snapshots; others cannot snapshot, purge, pin past them: 2/2 (a-files b-files) |
| V8 | held as far as checked | diff, rollback, undo, id once, refusals, clone: 2/2 (a-files b-files) |
| V9 | broken (known, not rerun) | frames: gap, cut, open, mixed, since: 2/2 (a-files b-files); README or limits: unseen deaths, mixed takes |
| V10 | held as far as checked | frames: gap, cut, open, mixed, since: 2/2 (a-files b-files) |
| V11 | held as far as checked | frames: gap, cut, open, mixed, since: 2/2 (a-files b-files) |
| V12 | held as far as checked | killed mount: its frame is unfinished, free at once; an rslave bind outlasts it: 2/2 (a-files b-files) |
| V13 | held as far as checked | holds stop delete and purge; --all passes over; dry run: 2/2 (a-files b-files) |
| W1 | held as far as checked | the console lists a shot with a gap, with a verdict: 1/1 (extra5) |
| W2 | held as far as checked | console's API: a stale preview is refused, one directory is restored, a repeat does nothing, undo; five formats shown, a cut EXR refused: 2/2 (b-rows rows5a) |
| W3 | held as far as checked | console's API: a stale preview is refused, one directory is restored, a repeat does nothing, undo; five formats shown, a cut EXR refused: 2/2 (b-rows rows5a) |
| W4 | held as far as checked | console needs its token; no plain listening beyond loopback; open directory refused: 2/2 (a-files b-files) |
| T1 | held as far as checked | render and read-only credentials through mounts; subtree follows; readable file refused: 2/2 (a-backup b-backup); through an ordinary mount only |
| T2 | broken (known, not rerun) | render and read-only credentials through mounts; subtree follows; readable file refused: 2/2 (a-backup b-backup); README or limits: a permit shows what was cut off; through an ordinary mount only |
| T3 | held as far as checked | a render mount cannot fence others, nor write after its own fence (ordinary commands only): 2/2 (b-guards guards5a) |
| T4 | broken (known, not rerun) | README or limits: one machine can stall its credential |
| T5 | broken (known, not rerun) | README or limits: one machine can stall its credential |
| T6 | held as far as checked | render and read-only credentials through mounts; subtree follows; readable file refused: 2/2 (a-backup b-backup) |
| T7 | held as far as checked | a render mount's accepted write is committed after its file has left the subtree, ten times: 2/2 (b-guards guards5a) |
| T8 | held as far as checked | too long a name and too many attributes are refused, and the mount goes on (through a mount only): 2/2 (b-guards guards5a) |
| T9 | held as far as checked | console needs its token; no plain listening beyond loopback; open directory refused: 2/2 (a-files b-files) |
| T10 | held as far as checked | ACLs count at once, stay in snapshots; others cannot snapshot, purge, pin past them: 2/2 (a-files b-files) |
| T11 | held as far as checked | audit names the hold: 2/2 (a-backup b-backup) |
| T12 | held as far as checked | console needs its token; no plain listening beyond loopback; open directory refused: 2/2 (a-files b-files) |
| T13 | held as far as checked | a revoked mount writes nothing: 2/2 (a-backup b-backup) |
| T14 | held as far as checked | console needs its token; no plain listening beyond loopback; open directory refused: 2/2 (a-files b-files) |
| T15 | BROKEN | a renewal keeps the session past the expiry; status warns; no self-revocation: 2/2 (a-more b-more); README or limits: no renewal after a subtree is remade; the project's reproducer ops-no-renewal-after-a-subtree-is-restored still shows |
| T16 | held as far as checked | a cache's credential cannot mount; a revoked mount reads nothing new through the cache or over new connections (resumption not observed): 2/2 (b-guards guards5a) |
| T17 | held as far as checked | a cache's credential cannot mount; a revoked mount reads nothing new through the cache or over new connections (resumption not observed): 2/2 (b-guards guards5a) |
| T18 | held as far as checked | render and read-only credentials through mounts; subtree follows; readable file refused: 2/2 (a-backup b-backup) |
| T19 | held as far as checked | a renewal keeps the session past the expiry; status warns; no self-revocation: 2/2 (a-more b-more) |
| T20 | held as far as checked | render and read-only credentials through mounts; subtree follows; readable file refused: 2/2 (a-backup b-backup) |
| G1 | held as far as checked | Samba: latest close, put is seen, snapshot is a previous version: 2/2 (a-fence b-fence) |
| G2 | held as far as checked | gateway paused 36 s during an upload: that fails, and a second user's put works while the first is idle: 2/2 (a-fence b-fence) |
| G3 | held as far as checked | killed mount: its frame is unfinished, free at once; an rslave bind outlasts it: 2/2 (a-files b-files) |
| Y1 | held as far as checked | a store and a meta away: saves go on, unhealthy, not safe to stop another meta: 2/2 (a-stores b-stores); each meta's ext4 is frozen in turn: saves on all shards take under 10 s: 2/2 (b-hung hung5a); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences) |
| Y2 | BROKEN | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (a-fence b-fence); README or limits: a mapped write holds up changes; calls of 5.0 to 7.3 s in 2 of 3 tls runs, both on crowded cores |
| Y3 | held as far as checked | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (a-fence b-fence); a pause of 29 s, three fences and a killed mount under load: 1/1 run (fences) |
| Y4 | held as far as checked | breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences) |
| Y5 | held as far as checked | own checker: every snapshot is one instant within its request, under faults: 4/4 (a-own a-owntls b-own b-owntls); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences) |
| Y6 | held as far as checked | after disable, deleting everything frees all: 2/2 (a-stores b-stores); after those moves, purging everything frees all: 7/7 (b-moves moves1 moves2 moves3 moves4 moves5 moves6); breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences) |
| Y7 | held as far as checked | breadth's judge under faults: no wrong answer in 7/7 runs (tls three times, leases twice, hot, fences) |
| Y8 | held as far as checked | mappings, flush, punch, tmpfile, held descriptors, deleted snapshot, late writer: 2/2 (a-files b-files) |
| Y9 | broken (known, not rerun) | paused writer: snapshot and unlink in 2 s, next writer after 28 to 36 s, late write EIO and nowhere, lock freed, mount goes on: 2/2 (a-fence b-fence); README or limits: a mapped write holds up changes |
| Y10 | BROKEN | crew paused: other shots are snapshotted, also beside waiting renames elsewhere: 2/2 (b-crewdown crewdown5a); crew paused: a shot is snapshotted beside a rename in it: 0/2 (b-crewdown crewdown5a); crew paused: a shot is snapshotted beside an unconfirmed write to that crew: 0/2 (b-crewdown crewdown5a); README or limits: a shard that the directory has left; finds 3 and 4 |
| Y11 | held as far as checked | `up` as root started the directed groups' clusters; the tour was not run |
