# After a restore, the draft of a check that had ended stalled a mirror

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** 2 of 2 runs. A backup was made while `snapshot create --when-complete` checked a shot, and was restored after that mount had gone. `mirror --once` was still waiting for the draft after 90 s. By reading, it would have waited for an hour.

**Cause** A draft goes with its session. A new era ends all sessions at once, and not by the path that drops their drafts. The mend then kept a whole draft as it does any pin.

**Fix** The mend deletes every draft that no group has seen named (`internal/meta/timeline/mend/remains.go`). The leader works that out, so no format changes.

Hiding the drafts of earlier eras from mirrors was weighed, since it deletes nothing. But a mount's next session takes its pins over, and could name the draft after a mirror had passed it.

**Cost** A check that is under way during a recovery loses its draft, as it does in a fence. If two crews go back to before a draft's naming, and then only one gets its right disks back, that snapshot returns as remains.

**Test** `TestARestoreDropsTheDraftOfACheckThatHasEnded` in `internal/lab/sim`, which fails without the fix.
