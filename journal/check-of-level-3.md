# An independent check of the promises, at level 3

An independent tester (a model) made these runs at ddca1546, on unchanged programs. Up to six clusters shared four cores, so times are pessimistic. The verdicts are model-labelled.
Neither of its two rigs is a part of the project, and neither is sharp on B2.

- **Its own load** (runs c, n and o). Three writers on two mounts save, patch, truncate, move and remove, and read back through three mounts. A snapshot must be a state of its writer from between the last
  confirmation before the request and the last call before the answer, and must never change. The faults are kills, pauses, old and empty disks, and whole domains. Errors are excused only around a forced recovery.
- **An earlier tester's rig** (runs r), for network cuts, power cuts, fences, mappings, locks, rollbacks and pins. Its seeds were 9101 to 9108.

## Runs

| Run | Result |
|---|---|
| r1 r2 r4 r6 r8 | Passed. r6 had 137 excused errors. |
| r3 | **Failed.** A pin took 7.4 s and a read 6.0 s, which led to [a bug](fixed/bug-record-appends-and-mappings-stall-snapshots.md). |
| r5 | **Failed.** A tree's reading ended 5.6 s after its own mount's cut of 39 s. |
| r7 | **Failed.** An append took 7.2 s and a read 5.6 s, beside a `remount` that took 24.7 s. That is not explained. |
| c1 c2 n1 | Void, since loopback was down. |
| c3 c4 | Passed, but one forced recovery of each is void for a wrong flag. |
| c5 c6 | The checks of O22 and O43 wrongly expected `status` to drop an accepted recovery, and are not counted. No second reader has seen their correction in c7. |
| c7 o2 o3 o5 o6 | Passed. o5 loses data on purpose, and judges the remains of snapshots. |
| n2 n3 | **The check of N12 failed** in both. That of holds was wrong in n2, and is not counted. |
| o1 | Passed, but two waits for health came before the recovery was accepted, and are not counted. |
| o4 | **Failed**, waiting for a repair to end (O15). o6 goes on without that wait. |
| Two runs without faults | This commit passed, with stalls of 3 s. ced2b657 failed, with 2 calls over 5 s and 4 garbled readings of appends. |

## Leads

- With two of six domains dead, coded data narrowed to 2+2 and survived two more losses. But `status` went on saying that new copies were being made, in 2 runs of 2.
- A snapshot's mount gave the right bytes of an unread file 4 s after the snapshot was deleted, in place of ESTALE. They may have been fetched ahead.
- Small clusters under load were often unhealthy for about 100 s after a recovery.

## Evidence

The promises that are missing here were not reached.

| Id | Verdict | Evidence |
|---|---|---|
| B1 | held | rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename; own load: 1411 snapshots, 2820 readings |
| B2 | in part | rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename; own load: 1411 snapshots, 2820 readings; not checked: a sharp bound |
| B3 | in part | rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename; own load: 1411 snapshots, 2820 readings; the README admits a breach, not reproduced here: a truncation can precede mapped writes; another tester reports a breach, not rerun here: library-sync-drops-a-mapped-write |
| B4 | held | the last state, on a new mount: 96/96 (c3 c4 c5 c6 c7 n2 n3 o1 o2 o3 o4 o5 o6); reads with two stores wiped, after moves of width and disable: 12/12 (o2); all reads with two domains wiped: 30/30 (c3 c4 c5 c6 c7); the restored state, on a running mount: 11/11 (o1); the lost disks are put back after two restores: 6/6 (o1); the right disks are put back: 6/6 (o1); two more domains are wiped after narrowing: 6/6 (o6); a level 2 backup: 6/6 (o3); rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename; own load: 1411 snapshots, 2820 readings |
| B5 | held | the last state, on a new mount: 144/144 (c3 c4 c5 c6 c7 n2 n3 o1 o2 o3 o4 o5 o6); 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal |
| B6 | held | a paused writer delays no removal, rename or snapshot; its frame stays unfinished: 2/2 (n2 n3); r5: 3 silences of 34 to 40 s, 0 wrong answers |
| B7 | in part | r5: 3 silences of 34 to 40 s, 0 wrong answers; not checked: the exact time |
| B8 | broken | the README admits a breach, not reproduced here: one search is never split; record-appends-and-mappings-stall-snapshots: 6 of 205 snapshots over 2.5 s with no fault, the slowest 6.2 s; scale not tried |
| B9 | held | rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename |
| B10 | held | rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename |
| B12 | in part | rounds of faults: 92/92 (c3 c4 c5 c6 c7 n2 n3); remains give their own bytes or EIO: 13/13 (o5); 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal; the README admits a breach, not reproduced here: one dead and one restarted meta stop a crew |
| B13 | held | rounds of faults: 92/92 (c3 c4 c5 c6 c7 n2 n3); 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal |
| B14 | in part | the last state, on a new mount: 144/144 (c3 c4 c5 c6 c7 n2 n3 o1 o2 o3 o4 o5 o6); 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal; own load: 23252 changes, 46504 reads, 0 wrong, 0 unexcused errors; the README admits a breach, not reproduced here: a read into a mapping can be lost; another tester reports a breach, not rerun here: library-mirror-overwrites-a-link-outside |
| S1 | held | rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename |
| S2 | held | rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename |
| S3 | held | rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename |
| S4 | in part | rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename; not checked: --flush |
| S5 | in part | rig, 0 wrong answers in 3942 write, 7828 shared-append; the README admits a breach, not reproduced here: stalled writes are cut |
| S6 | in part | a mapped write precedes a later marker in a snapshot: 2/2 (n2 n3); rig, 0 wrong answers in 9466 shared-store, 1805 shared-marker, 1416 shared-msync; the README admits a breach, not reproduced here: a read into a mapping can be lost |
| S7 | held | rig, 0 wrong answers in 57504 read, 62191 stat, 83916 list, 3305 read-tree; own load: 23252 changes, 46504 reads, 0 wrong, 0 unexcused errors |
| S8 | held | rig, 0 wrong answers in 57504 read, 62191 stat, 83916 list, 3305 read-tree |
| S9 | held | rig, 0 wrong answers in 1905 lock, 1905 shared-locked-read |
| S10 | held | rig, 0 wrong answers in 3630 read-held, 1864 stat-held |
| S11 | held | rig, 0 wrong answers in 57504 read, 62191 stat, 83916 list, 3305 read-tree |
| S13 | in part | rig, 0 wrong answers in 7828 shared-append; not checked: the wait's bound |
| S14 | in part | rig, 0 wrong answers in 7828 shared-append; the README admits a breach, not reproduced here: untraced RWF_APPEND |
| S15 | in part | SQLite across mounts, and WAL on one: 2/2 (n2 n3); rig, 0 wrong answers in 1905 lock, 1905 shared-locked-read; the README admits a breach, not reproduced here: a second lock holder after a rollback; another tester reports a breach, not rerun here: fix-remote-rename-drops-directory-lock |
| S16 | held | rig, 0 wrong answers in 9466 shared-store, 1805 shared-marker, 1416 shared-msync |
| S17 | held | limits, .snap, inode numbers, setuid, removed open files: 2/2 (n2 n3); rig, 0 wrong answers in 3630 read-held, 1864 stat-held |
| S18 | held | 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal; own load: 23252 changes, 46504 reads, 0 wrong, 0 unexcused errors |
| S20 | in part | r5: 1 silences of 27 to 29.7 s; 20 shorter ones; 0 wrong answers; the README admits a breach, not reproduced here: fenced while waiting for the only copy |
| S21 | in part | after a lost lock the mount refuses changes until its owner lets go: 2/2 (n2 n3); r5: 3 silences of 34 to 40 s, 0 wrong answers; not checked: every descriptor |
| S22 | in part | after a lost lock the mount refuses changes until its owner lets go: 2/2 (n2 n3); not checked: exits and shells; another tester reports a breach, not rerun here: library-sync-drops-a-mapped-write |
| S24 | held | r5: 1 killed mounts, 0 wrong answers |
| S26 | held | limits, .snap, inode numbers, setuid, removed open files: 2/2 (n2 n3) |
| S28 | in part | ambiguous name, ENOTEMPTY and a reused id are refused: 2/2 (n2 n3); not checked: following a rename |
| S29 | held | limits, .snap, inode numbers, setuid, removed open files: 2/2 (n2 n3); rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename |
| S30 | held | limits, .snap, inode numbers, setuid, removed open files: 2/2 (n2 n3) |
| S31 | held | deleting and purging respect holds, ancestors and rights: 1/1 (n3); rig, 0 wrong answers in 48 purge |
| S32 | held | a listing of a deleted snapshot is whole or fails: 2/2 (n2 n3) |
| S33 | held | rig, 0 wrong answers in 301 rollback, 27883 roll-read, 4889 roll-save |
| S34 | held | rig, 0 wrong answers in 301 rollback, 27883 roll-read, 4889 roll-save |
| S35 | held | rig, 0 wrong answers in 301 rollback, 27883 roll-read, 4889 roll-save |
| S36 | held | rig, 0 wrong answers in 301 rollback, 27883 roll-read, 4889 roll-save |
| S37 | in part | rig, 0 wrong answers in 301 rollback, 27883 roll-read, 4889 roll-save; not checked: the time bound |
| S38 | held | a task whose open output a rollback takes does not exit 0: 2/2 (n2 n3); rig, 0 wrong answers in 301 rollback, 27883 roll-read, 4889 roll-save |
| S39 | held | rig, 0 wrong answers in 24 clone |
| S40 | held | rig, 0 wrong answers in 37 diff |
| S41 | in part | rig, 0 wrong answers in 55 du; not checked: nesting; the README admits a breach, not reproduced here: a new leader forgets a full quota |
| S42 | in part | over a quota there is no copy, lag shows, and it is tried again: 2/2 (n2 n3); not checked: overwrites |
| S44 | in part | limits, .snap, inode numbers, setuid, removed open files: 2/2 (n2 n3); not checked: depth, links, xattrs |
| S45 | in part | limits, .snap, inode numbers, setuid, removed open files: 2/2 (n2 n3); not checked: setgid; the README admits a breach, not reproduced here: a second group clears setgid |
| S46 | in part | r7: 1 run with a mount in its own pid namespace, 0 wrong answers; not checked: users' mounts; the README admits a breach, not reproduced here: two containers win one rename |
| S48 | held | rig, 0 wrong answers in 1905 lock, 1905 shared-locked-read |
| S49 | in part | rig, 0 wrong answers in 301 rollback, 27883 roll-read, 4889 roll-save; not checked: --flush |
| S50 | in part | ambiguous name, ENOTEMPTY and a reused id are refused: 2/2 (n2 n3); rig, 0 wrong answers in 301 rollback, 27883 roll-read, 4889 roll-save; another tester reports a breach, not rerun here: library-one-id-rolls-back-twice |
| S53 | in part | rig, 0 wrong answers in 3942 write, 7828 shared-append; not checked: large writev; the README admits a breach, not reproduced here: stalled writes are cut |
| S55 | held | 511 ACL entries fit, 512 do not; diffs list ACLs: 2/2 (n2 n3); rig, 0 wrong answers in 44 shared-acl, 42 shared-defacl |
| S56 | held | rig, 0 wrong answers in 31 shared-punch |
| S57 | in part | rig, 0 wrong answers in 45 shared-unnamed; not checked: quotas |
| S58 | in part | a paused writer delays no removal, rename or snapshot; its frame stays unfinished: 2/2 (n2 n3); not checked: a restarted mount |
| S60 | in part | a mapped write precedes a later marker in a snapshot: 2/2 (n2 n3); rig, 0 wrong answers in 9466 shared-store, 1805 shared-marker, 1416 shared-msync; not checked: unlocks' and other users' order; the README admits a breach, not reproduced here: a truncation can precede mapped writes; another tester reports a breach, not rerun here: library-sync-drops-a-mapped-write |
| S61 | in part | a mapping undoes no other client's write or truncation: 2/2 (n2 n3); rig, 0 wrong answers in 9466 shared-store, 1805 shared-marker, 1416 shared-msync; not checked: the 256 MiB case |
| S62 | in part | a paused writer delays no removal, rename or snapshot; its frame stays unfinished: 2/2 (n2 n3); rig, 0 wrong answers in 57504 read, 62191 stat, 83916 list, 3305 read-tree; not checked: the flags' precedence, stopped clocks |
| S63 | in part | after a lost lock the mount refuses changes until its owner lets go: 2/2 (n2 n3); not checked: EINTR; the README admits a breach, not reproduced here: a lock's holder goes on after a reset |
| S64 | held | a listing of a deleted snapshot is whole or fails: 2/2 (n2 n3) |
| S65 | in part | ambiguous name, ENOTEMPTY and a reused id are refused: 2/2 (n2 n3); not checked: the asking commands |
| S66 | in part | ambiguous name, ENOTEMPTY and a reused id are refused: 2/2 (n2 n3); not checked: links, depth |
| S69 | in part | 511 ACL entries fit, 512 do not; diffs list ACLs: 2/2 (n2 n3); not checked: --no-acls |
| S70 | in part | a paused writer delays no removal, rename or snapshot; its frame stays unfinished: 2/2 (n2 n3); not checked: the 5 s bound |
| S72 | held | SQLite across mounts, and WAL on one: 2/2 (n2 n3) |
| A1 | in part | rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename; not checked: the internal rule |
| A2 | in part | rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename; not checked: the internal rule |
| A3 | held | nothing is stored after deleting all: 5/5 (c3 c4 c5 c6 c7) |
| A4 | in part | rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename; not checked: the internal rule |
| A5 | held | rig, 0 wrong answers in 57504 read, 62191 stat, 83916 list, 3305 read-tree |
| A6 | in part | 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal; not checked: the internal rule |
| A7 | in part | 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal; not checked: an aimed fault |
| A9 | in part | rig, 0 wrong answers in 3257 snapshot, 3305 read-tree, 3942 write, 1355 rename; not checked: the internal rule |
| A10 | in part | 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal; not checked: long outages; the README admits a breach, not reproduced here: fenced while waiting for the only copy |
| A11 | held | rig, 0 wrong answers in 57504 read, 62191 stat, 83916 list, 3305 read-tree |
| A12 | in part | 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal; not checked: rot |
| A16 | in part | all reads with two domains wiped: 27/27 (c3 c5 c7); not checked: the internal rule |
| O3 | in part | saves take under 1 s beside a stopped, killed or paused meta: 3/3 (o1); 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal; the README admits a breach, not reproduced here: one dead and one restarted meta stop a crew |
| O4 | held | all reads with two domains wiped: 45/45 (c3 c4 c5 c6 c7); two more domains are wiped after narrowing: 9/9 (o6) |
| O5 | in part | status's exit codes with a meta away: 3/3 (o1); not checked: alerts |
| O8 | held | after a lost lock the mount refuses changes until its owner lets go: 2/2 (n2 n3) |
| O9 | held | r6: 6 site and 5 disk cache faults, 0 wrong answers |
| O10 | in part | r6: 6 site and 5 disk cache faults, 0 wrong answers; not checked: size |
| O12 | held | shrinking by one domain: 8/8 (o2); stores remove beside a kill or a pause: 1/1 (c5) |
| O13 | in part | a drain below the width is refused: 1/1 (o2); the last pieces' stores cannot be removed: 1/1 (o2); not checked: too few bytes |
| O14 | in part | all reads with two domains wiped: 45/45 (c3 c4 c5 c6 c7); not checked: shares |
| O15 | in part | o4, o6: dead stores went out after a minute and coded data narrowed to 2+2, but o4's wait for the repair to end timed out, and in o6 28 groups stayed moving |
| O16 | in part | a removed meta exits: 4/4 (c4); not checked: return on old data |
| O18 | held | a server changes release, and is killed in its first start: 13/13 (o3) |
| O19 | held | a server changes release, and is killed in its first start: 13/13 (o3) |
| O20 | in part | metas remove beside a kill or a pause: 4/4 (c4); not checked: silent replacement |
| O21 | held | force-recovery: 11/11 (c5 c6 c7) |
| O22 | held | the recovery ends, and is accepted: 6/6 (c7); a lossy recovery is accepted: 3/3 (o5) |
| O23 | in part | a server changes release, and is killed in its first start: 13/13 (o3); not checked: older releases |
| O25 | in part | the right disks are put back: 9/9 (o1); not checked: the week |
| O27 | held | the restored state, on a running mount: 17/17 (o1); a level 2 backup: 9/9 (o3); rig: 4 restores, 23 backups, 0 wrong answers |
| O28 | in part | backup under load: 3/3 (o1); not checked: killed backups |
| O29 | in part | a flipped bit is found: 1/1 (o1); expired and damaged backups are refused: 1/1 (o1); not checked: another cluster's |
| O30 | held | revoked after a restore: 2/2 (o1) |
| O32 | in part | reads with two stores wiped, after moves of width and disable: 18/18 (o2); all reads with two domains wiped: 27/27 (c3 c5 c7); two more domains are wiped after narrowing: 9/9 (o6); not checked: one loss more; the README admits a breach, not reproduced here: a forgotten stripe and a lost store |
| O33 | in part | remount forward and back keeps pid and session: 9/9 (o3); rig: 16 remounts under load, 0 refused, no error; not checked: the 1 s bound; the README admits a breach, not reproduced here: remount hangs on a hung cache disk |
| O34 | in part | a second meta is not safe to stop: 3/3 (o1); a second domain is not safe to stop: 1/1 (o3); not checked: partitions; the README admits a breach, not reproduced here: safe to stop beside a broken link |
| O35 | in part | a store in maintenance outlasts --out-after: 1/1 (o3); not checked: self-ending, two silent members |
| O36 | in part | saves take under 1 s beside a stopped, killed or paused meta: 3/3 (o1); not checked: more than one sample each |
| O38 | in part | the last pieces' stores cannot be removed: 1/1 (o2); nothing is given up before the stores are out: 1/1 (o2); not checked: copies (only pieces tried) |
| O41 | in part | metas remove beside a kill or a pause: 4/4 (c4); not checked: counting copies in a drain |
| O42 | held | a crew on old disks begins a recovery: 1/1 (o1); accepted: 1/1 (o1); the right disks are put back: 9/9 (o1) |
| O43 | in part | force-recovery without the flag begins nothing: 6/6 (c7); remains give their own bytes or EIO: 13/13 (o5); not checked: lost+found, repeated rollbacks |
| O45 | in part | fsck fails with a meta down: 1/1 (o1); fsck is clean: 1/1 (c3); not checked: planted damage |
| O46 | in part | status's exit codes with a meta away: 3/3 (o1); status fails with no meta: 1/1 (o1); not checked: backlogs, metrics |
| O47 | in part | reset of a sound mount, top, a user's remount, a backup into a mount: 2/2 (n2 n3); after a lost lock the mount refuses changes until its owner lets go: 2/2 (n2 n3); not checked: a stuck mount's list |
| O48 | in part | reset of a sound mount, top, a user's remount, a backup into a mount: 2/2 (n2 n3); not checked: subtrees |
| O49 | in part | nothing is stored after deleting all: 5/5 (c3 c4 c5 c6 c7); not checked: a bound under 60 s |
| E1 | in part | 10+3 with 14: 1/1 (o2); the code for each of 6 to 13 domains: 8/8 (o2); not checked: fewer than 6 domains, space |
| E2 | in part | data is coded: 1/1 (o2); reads with two stores wiped, after moves of width and disable: 18/18 (o2); all reads with two domains wiped: 27/27 (c3 c5 c7); not checked: that copies go |
| E3 | in part | reads with two stores wiped, after moves of width and disable: 18/18 (o2); all reads with two domains wiped: 27/27 (c3 c5 c7); not checked: the order of steps |
| E4 | in part | reads with two stores wiped, after moves of width and disable: 18/18 (o2); all reads with two domains wiped: 27/27 (c3 c5 c7); not checked: too many lost |
| E5 | held | dead bytes within 6%: 1/1 (o2); reads with two stores wiped, after moves of width and disable: 18/18 (o2) |
| E6 | held | shrinking by one domain: 8/8 (o2); a drain below the width is refused: 1/1 (o2); data is coded: 1/1 (o2); reads with two stores wiped, after moves of width and disable: 18/18 (o2) |
| E7 | in part | the restored state, on a running mount: 17/17 (o1); accepted: 1/1 (o1); the right disks are put back: 9/9 (o1); not checked: that accept waits |
| H1 | held | two stay; a failed one expires none: 1/1 (o1) |
| H2 | held | verify, and modes: 1/1 (o1); a flipped bit is found: 1/1 (o1); reset of a sound mount, top, a user's remount, a backup into a mount: 2/2 (n2 n3) |
| H3 | in part | restore refuses a node with metadata: 1/1 (o1); restore, and then another: 2/2 (o1); the restored state, on a running mount: 17/17 (o1); not checked: half the stores silent, interruption |
| H4 | in part | restore, and then another: 2/2 (o1); the restored state, on a running mount: 17/17 (o1); the lost disks are put back after two restores: 9/9 (o1); not checked: what accepting expires |
| H5 | in part | an added shard is restored: 1/1 (o3); not checked: all but shards |
| H6 | in part | restic-snapshot misses no file that kept its size and time: 2/2 (n2 n3); not checked: that it reads only changes; the README admits a breach, not reproduced here: an ancestor's snapshots keep old bytes |
| U1 | held | finish with an old meta: 1/1 (o3); finish with a silent store: 1/1 (o3); finish, twice: 1/1 (o3); old mounts hold the floor: 1/1 (o3); the floor rises: 1/1 (o3) |
| U2 | in part | level and floor after an older backup: 1/1 (o3); not checked: forced recovery |
| U3 | in part | a server changes release, and is killed in its first start: 13/13 (o3); not checked: releases without a level, rollbacks under way |
| U4 | in part | remount forward and back keeps pid and session: 9/9 (o3); rig: 16 remounts under load, 0 refused, no error; not checked: refusals; the README admits a breach, not reproduced here: remount hangs on a hung cache disk |
| U5 | in part | reset of a sound mount, top, a user's remount, a backup into a mount: 2/2 (n2 n3); not checked: user namespaces |
| I1 | held | an interrupted sync resumes to an equal tree; extras stay; --checksum: 2/2 (n2 n3); rig, 0 wrong answers in 19 sync |
| I2 | in part | an interrupted sync resumes to an equal tree; extras stay; --checksum: 2/2 (n2 n3); another tester reports a breach, not rerun here: library-render-sync-leaves-destination-reserved |
| I3 | in part | an interrupted sync resumes to an equal tree; extras stay; --checksum: 2/2 (n2 n3); not checked: changing files |
| I4 | in part | sync names what it cannot keep, goes on and exits 1: 2/2 (n2 n3); not checked: lost ACLs and owners |
| I5 | in part | sent and mirrored snapshots are equal, ordered, held and renamed: 2/2 (n2 n3); another tester reports a breach, not rerun here: library-render-sync-leaves-destination-reserved |
| M1 | in part | sent and mirrored snapshots are equal, ordered, held and renamed: 2/2 (n2 n3); rig, 0 wrong answers in 18 mirror; another tester reports a breach, not rerun here: library-mirror-and-mapping-wait-for-each-other |
| M2 | in part | sent and mirrored snapshots are equal, ordered, held and renamed: 2/2 (n2 n3); rig, 0 wrong answers in 18 mirror; not checked: --keep |
| M3 | in part | sent and mirrored snapshots are equal, ordered, held and renamed: 2/2 (n2 n3); not checked: --overwrite; another tester reports a breach, not rerun here: library-mirror-overwrites-a-link-outside |
| M5 | held | over a quota there is no copy, lag shows, and it is tried again: 2/2 (n2 n3) |
| M7 | in part | sent and mirrored snapshots are equal, ordered, held and renamed: 2/2 (n2 n3); not checked: unfinished frames |
| M8 | in part | over a quota there is no copy, lag shows, and it is tried again: 2/2 (n2 n3); not checked: the alert |
| N1 | held | rig, 0 wrong answers in 710 pin |
| N2 | held | pin's statuses, nesting, refusals and invisibility: 2/2 (n2 n3); rig, 0 wrong answers in 710 pin |
| N3 | held | pin's statuses, nesting, refusals and invisibility: 2/2 (n2 n3); rig, 0 wrong answers in 710 pin |
| N7 | in part | pin's statuses, nesting, refusals and invisibility: 2/2 (n2 n3); rig, 0 wrong answers in 710 pin; not checked: signals |
| N8 | in part | pin's statuses, nesting, refusals and invisibility: 2/2 (n2 n3); rig, 0 wrong answers in 710 pin; not checked: links |
| N10 | in part | pin's statuses, nesting, refusals and invisibility: 2/2 (n2 n3); not checked: limits, quotas |
| N11 | in part | a task whose open output a rollback takes does not exit 0: 2/2 (n2 n3); not checked: forced recovery |
| N12 | in part | a snapshot's mount outlasts a rename, is read-only, and goes stale: 0/2 (n2 n3); a deep, unread file of a deleted snapshot's mount goes stale: 1/1 (n3); an unread file two levels down gave its own right bytes 4 s after the deletion, in 2 of 2; whether it had been fetched ahead was not settled |
| C1 | held | r6: 6 site and 5 disk cache faults, 0 wrong answers |
| C2 | in part | r6: 6 site and 5 disk cache faults, 0 wrong answers; not checked: the 2 s bound |
| D1 | held | rig, 0 wrong answers in 55 du |
| D3 | held | deleting and purging respect holds, ancestors and rights: 1/1 (n3); rig, 0 wrong answers in 48 purge |
| D4 | in part | deleting and purging respect holds, ancestors and rights: 1/1 (n3); not checked: a missing name |
| D6 | held | deleting and purging respect holds, ancestors and rights: 1/1 (n3) |
| D7 | in part | deleting and purging respect holds, ancestors and rights: 1/1 (n3); not checked: a snapshot since the question |
| V1 | in part | --since, cut frames, holes and ranges: 2/2 (n2 n3); not checked: most cases |
| V3 | in part | --since, cut frames, holes and ranges: 2/2 (n2 n3); not checked: most cases |
| V9 | in part | --since, cut frames, holes and ranges: 2/2 (n2 n3); not checked: most cases |
| V10 | in part | --since, cut frames, holes and ranges: 2/2 (n2 n3); not checked: times |
| V11 | in part | --since, cut frames, holes and ranges: 2/2 (n2 n3); not checked: Cineon, OpenVDB, holes, negative frames |
| V12 | in part | a paused writer delays no removal, rename or snapshot; its frame stays unfinished: 2/2 (n2 n3); not checked: fences, clones |
| V13 | in part | deleting and purging respect holds, ancestors and rights: 1/1 (n3); not checked: 64 holds, schedules |
| W1 | in part | the console's token and verdict: 2/2 (n2 n3); not checked: depth, bad shots |
| W4 | in part | the console's token and verdict: 2/2 (n2 n3); not checked: restarts |
| T2 | in part | credentials' files, subtrees, read-only and revocation: 2/2 (n2 n3); not checked: hostile clients |
| T6 | in part | credentials' files, subtrees, read-only and revocation: 2/2 (n2 n3); not checked: other roles; another tester reports a breach, not rerun here: library-render-sync-leaves-destination-reserved |
| T13 | in part | credentials' files, subtrees, read-only and revocation: 2/2 (n2 n3); not checked: expiry, 2 s |
| T14 | held | the console's token and verdict: 2/2 (n2 n3) |
| T18 | in part | credentials' files, subtrees, read-only and revocation: 2/2 (n2 n3); not checked: renames, renewals |
| T19 | held | credentials' files, subtrees, read-only and revocation: 2/2 (n2 n3) |
| T20 | in part | credentials' files, subtrees, read-only and revocation: 2/2 (n2 n3); not checked: moved-in trees |
| Y1 | in part | 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal; the README admits a breach, not reproduced here: distant walks |
| Y2 | broken | 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal; the README admits a breach, not reproduced here: distant walks; record-appends-and-mappings-stall-snapshots: 6 of 205 snapshots over 2.5 s with no fault, the slowest 6.2 s; r3, r5 and r7 failed the rig's 5 s limit |
| Y3 | held | r5: 3 silences of 34 to 40 s, 0 wrong answers |
| Y4 | held | no process stopped by itself: 150/150 (c3 c4 c5 c6 c7 n2 n3 o1 o2 o3 o4 o5 o6); 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal |
| Y5 | held | healthy after a round: 148/148 (c3 c4 c5 c6 c7 n2 n3 o1 o2 o3 o4 o5 o6); fsck is clean: 18/18 (c3 c4 c5 c6 c7 n2 n3 o1 o2 o3 o6); 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal |
| Y6 | held | nothing is stored after deleting all: 5/5 (c3 c4 c5 c6 c7); 8 rig runs, 392529 calls, 247 faults (15 with old or empty disks): 0 wrong answers, 5 calls over 5 s, 1 documented refusal |
| Y7 | held | rig, 0 wrong answers in 57504 read, 62191 stat, 83916 list, 3305 read-tree |
| Y8 | in part | rig, 0 wrong answers in 46 shared-sametime; not checked: open descriptors |
