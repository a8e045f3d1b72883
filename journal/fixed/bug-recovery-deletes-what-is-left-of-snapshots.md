# A recovery deleted what was left of users' snapshots, even held ones

**State** Fixed. What only the missing disks held cannot be kept.

**Kind** Lost data.

**Breaks** B4, B14, S31, O22.

**Found by** The developers listed it as a limit. An independent reviewer (a model) judged that it has a fix.

**Seen** In the simulation. A held snapshot was the only place of two files, one on each of two crews. One crew went back to before it, and the recovery deleted the snapshot with the other crew's file.
A whole snapshot that only the timeline had lost was deleted without a word, and so was a hold. Putting the right disks back brought none of that back.

**Cause** The mend kept only the timeline's snapshots that were whole, and the remains of its own.

**Fix** Whatever any group has of a snapshot stays (`internal/meta/timeline/mend/remains.go`).

- One that is whole keeps its name, even if the timeline had lost it. The holds of all groups stay.
- Otherwise it is renamed `before-recovery-ERA-remains-N.NAME`, leaves its schedule, and lists only the shards that have kept their part. `status` names all such snapshots while any recovery waits to be accepted.
- Each shard goes by its own description, so with the right disks back the snapshot is whole again, under its name.
- If its directory is lost, an empty one with that number is made in `/lost+found.ERA`.
- A shard that has lost its part gives EIO for files and for missing names, and ends each listing with EIO (`internal/meta/shard/remains.go`). Diffs, rollbacks and clones are refused.

Old disks also have snapshots that were deleted on purpose, whose data is gone. Before the era begins, the timeline looks for a group that is sure to have had each one and lacks it now (`internal/meta/timeline/dismissed.go`). In doubt it stays.

| Tried or weighed | Why not |
|---|---|
| Remember every deletion for good, as for a recovery's own snapshots | Schedules delete without end. |
| Judge deletions during the mend | The era has moved all positions by then. A shard that went back unforced with the timeline looked like a witness of a deletion. |
| Let the shard that went back show its older files | Remains keep their sequence, so a pinned task would have read other bytes in silence. |
| End a lost directory's listing with EIO, and no more | The client caches a page as a range, and took the names in between for absent. `TestRecoveries` showed it. Such a page is now marked, and not cached. |
| Delete a snapshot that the timeline never saw confirmed | A timeline that has gone back has lost that knowledge too. |

**What cannot be kept** Take two runs that are the same until the old disks are copied. In one, a crew then confirms a change that touches only its own shard. In the other, it confirms another change, or none.
Once its later disks are gone, every other group holds the same in both runs. The stores may have the bytes, but no name, place or order of them. A recovery is a function of what is left, so it gives one result for both, and that is wrong for at least one.
This covers names, files, a shard's part of a snapshot, and a file's newer map. Older contents that the stores dropped after that map was confirmed are gone for the same reason: nothing that is left has them.
To keep more takes another copy of the metadata, which is what a larger crew or a backup is.

**Test** `internal/lab/sim/remains_test.go`. All but the last, which guards the other side, failed without the fix. `TestRecoveries` now reads every path of each snapshot's remains, and demands the first contents or an error. It passed on 150 seeds, with 504 remains.

**Cost** Remains hold space until somebody deletes them. A snapshot that was being taken during the loss leaves remains too, as does the undo snapshot of a torn rollback.
A hold that was released in the lost time may come back. So may a deleted snapshot, as remains with files that give EIO, if the old disks are from before an earlier recovery.
Each group keeps for good the sequence of every snapshot that a recovery found deleted. `status` goes through the names of all snapshots until the recovery is accepted.

**What is left** If a timeline on old disks gives a sequence to a second snapshot before it is noticed, only the first is kept.

**Its tester** found five bugs, four of them made by this fix: the journal's `bug-fix-*remains*`. In 12 random runs with old and then right disks, whole snapshots never changed, remains became whole again, and no deleted snapshot came back.
It also found that the torture had become less strict, since its load hid all remains from the judge. The judge now allows only those of a snapshot that was unconfirmed at a forced recovery, and has not been deleted.
