# A crew that misses the end of a recovery has the next one repeat a rollback again

**State** Fixed.

**Kind** Lost data.

**Breaks** O21, B14.

**Seen** In the simulation, with three crews. One goes back to old disks, and the recovery repeats a rollback. That crew then fails in the moment before it hears that the recovery is over. A file is saved in the shot on another crew.
The failed crew is forced to recover again, on its latest disks. The rollback is repeated once more, and the file is gone from the live shot. By the code it is then only in the snapshot `before-recovery-ERA-N`.

**Cause** Only the event that ends a recovery clears a shard's `Intact`, and drops the traces of torn rollbacks. A shard that is lost again ignores that event (`recovered` in internal/meta/shard/recovery.go). So the next recovery judges it by the first loss, in two ways.
The repeat began after `Intact`, so it looked torn. And if the old disks were from the middle of the original rollback, the shard still has that trace, which the others have dropped.

**Fix** A shard that is not lost when it hears a repeat's end takes its part for whole, whatever `Intact` says (`hasWholePart`).
One that is lost again while being mended notes the position of that *relapse*. It forgets it as soon as it skips a mend, or hears the end of a restore of which it lacks a part.
If it still has it at the recovery's end, it has all of the recovery's work. It then drops the torn traces like any other shard, and `Intact` moves up to the relapse.
The timeline now ends a recovery only once every shard has applied all its mends (`finishRecovery`), so a crew on its latest disks always has that work.
To have the timeline pass over a rollback whose repeat is whole would not have done: what had been set aside would have been renamed again, and the first recovery's snapshot taken for lost.

**Test** In `internal/lab/sim/unheard_end_test.go`: `TestARecoveryOnTheLatestDisksKeepsSavesThatFollowedARepeat` for the first half. `TestACrewThatMissedARecoverysEndDoesNotBringBackTheTornRollback`,
`TestACrewThatGoesBackIntoARepeatKeepsLaterSavesIfItHasAllOfIt` and `TestACrewThatMissedARecoverysEndHasNothingSetAsideAgain` were each seen to fail without the second.

**Cost** One more number in a shard's totals; older state is read. One more round of calls before a recovery ends, so a crew that fails at that moment holds it up.
A crew that goes back to disks from within a recovery, which lack some of its work, has that work done again, as after any loss.

**Attack** A second reader broke the first half. A crew on disks that had every edit of the repeat, but not its end, was lost when it heard that end, and was judged by the first loss. The relapse cures that too.
By reading, the first half takes nothing torn for whole: a restore is resumed only if its undo snapshot is whole, and a loss that is noticed later would have put `Intact` after the end anyway.
The same reader found that a directory which had been given its name back was set aside again, which is fixed too.
A third reader attacked the second half, and did not break it. Disks were copied at four steps around the recovery's end, and the timeline's crew, the deaf one, both or all three went back to them. The shot was whole each time.
If both go back to before the end, the rollback is repeated once more, though they had every edit. A later save on the third crew is then only in the `before-recovery-` snapshot that `status` names,
as after any repeat (`TestASaveSurvivesATimelineThatGoesBackToBeforeARecoverysEnd`). By reading, the same holds for one crew on disks from before the end, once the timeline has forgotten the events that follow them.
A crew that went back to each of twelve steps of a resumed clone had the clone set aside if it lacked edits, and kept whole if not. By reading, `finishRecovery` cannot stall on a lost shard: the next round halts and begins again.
