# A sync of the live tree leaves its copy mixed after half a take is rolled back

**State** Fixed.

**Found by** An independent tester of the check (a model).

**Seen** Frames 1-2 of four were rendered again and synced. The source was rolled back, and synced again. The copy had the whole first take, and was mixed.

**Cause** `sync` lowers no count of a copy (`historiesFor` in internal/snapshot/send), since [the copy may itself mix two takes](bug-fix-sync-hides-a-mixed-take.md).

**At level 3** No fix was tried. A transfer that goes on from a common snapshot [takes the source's counts as they are](bug-stamped-copy-of-a-mixed-take-is-safe.md). For a live tree, the copy would have to record that all its saves came from this source.

**Fix** [The verdict no longer guesses](../verdict-without-guesses.md). The copy's frames have been replaced twice, and the report says only that. To lower its record would pass a mixture that comes from a source without one. A copy that gets snapshots has the source's record.

**Test** frame-history.sh in internal/lab/e2e/mounts has both kinds of copy.

**Second reader** A model agrees that this ends it. The shot is still refused, but for a reason that is true, and that the report gives.
