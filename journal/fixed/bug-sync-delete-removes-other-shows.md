# `sync --delete` removed other shows for good

**State** Fixed.

**Found by** an independent tester who worked from public reports of other file systems (a model).

**Seen** `sync --delete OLD/heron /farm/shows`, typed as for rsync, removed every other show and exited with 0. An empty mount point as the source removed the whole import. Without `--delete`, last year's file replaced today's save.

**Cause** Only the send of a snapshot kept what it replaced.

**Fix** The copier takes the snapshot `before-sync-TIME` just before it first removes, replaces or changes the rights of something, once for each mount of realmfs within the destination.
It then does so only to what that snapshot has with the same size and time. So a save that came later is reported and left alone, and without a snapshot nothing goes. An empty source is refused, and `--dry-run` lists the changes.

**Options**

| | Why not |
|---|---|
| Reserve the destination, as a send does | Only its owner can, and people could not work there during an import of days. |
| Take the snapshot at the start, and delete it if nothing was lost | A render credential cannot delete one, so each of its runs would leave one. So would each killed import. |
| Guess that a source's name in the destination means rsync's spelling | It misses the first import, and refuses `shots/shots`. |
| Put the dry run into the copier's own walk | It has nine places that write, and one that was missed would change the destination. The preview shares the comparisons, and has no call that writes. |

**What was left** The comparison and the removal were two calls. That is [fixed too](bug-sync-removes-a-save-after-its-comparison.md).

**Test** `TestSyncLosesNothingInRealmfs`.
