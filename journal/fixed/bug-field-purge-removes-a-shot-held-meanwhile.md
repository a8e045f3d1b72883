# `snapshot purge` removed a shot although a snapshot was held before the answer

**State** Fixed.

**Kind** Lost data.

**Found by** An independent tester of supervisors' work (a model).

**Seen** One person left the purge at its question, another held a snapshot, and the first answered yes. All live files went, one of them in no snapshot. Then the purge failed, and did not say what it had removed.

**Cause** It looked for holds only before the question, and then removed whatever the path led to. So frames that were saved during the question went too, unseen.

**Fix** A purge removes only what its survey has found (internal/snapshot/purge). It checks the whole tree after the answer, each file just before it goes,
the holds in each directory and after every 256 files, and the whole tree again before the first snapshot goes. An error says how much has gone.

A hold that comes after the answer cannot bring back the files that have gone by then. It does keep all snapshots, unless the last file has gone already.

**Test** `TestMounts/holds-and-schedules` makes four changes while the question waits, and failed without the fix. `TestAPurgeRemovesOnlyWhatItHasSurveyed` makes nine after the last check.

**Cost** Each file is examined two or three times, and the command keeps every name in memory. A tree in which a render still writes is refused.

**Its tester** found that the first version no longer noticed a parent that was renamed during the question, and purged the shot at its new path. It also found that a directory which was moved out meanwhile lost its schedule, as it had before. Both are fixed, and in that script.
