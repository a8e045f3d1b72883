# Two programs held one exclusive flock at the same time

**State** Fixed.

**Seen** With no fault, a lock was ended by `close` and taken again at once on the same mount. Another mount then got it too.

**Cause** The kernel's owner of a `flock` is an address, which the next `open` mostly gets again. The new request was granted as the old owner's, and the old handle's late release unlocked it.

**Fix** The owner of a `flock` is the handle's number, which is never used again.

**Test** `TestMounts/a_flock_outlasts_the_close_of_an_earlier_descriptor` in `internal/lab/e2e/mounts/locks_test.go`. It fails without this and [the fix for other locks](bug-leads-ofd-lock-dropped-by-earlier-close.md). The original reproducer failed before, and passes now.

**Cost** The new holder waits for the old handle's release, where it used to share its lock.

**Attack** A second reader reran the reproducer, which passes, and read the change. Nothing was found.
