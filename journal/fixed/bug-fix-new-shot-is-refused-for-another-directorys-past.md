# A new shot is refused for another directory's past

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** A new `sh10` lacked a pass of the shot that had been renamed to `sh15`. And a shot was unchecked if an ancestor was private in a snapshot from before it existed.

**Cause** A fix tried the checked directory's path in every snapshot of its ancestors.

**Fix** It was undone, so [its bug](bug-fix-emptied-pass-is-forgotten.md) is open again.

**Test** frame-history.sh in internal/lab/e2e/mounts has the renamed shot.
