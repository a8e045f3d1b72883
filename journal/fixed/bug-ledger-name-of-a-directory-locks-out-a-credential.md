# A user's name for a directory locked out limited credentials

**State** Fixed.

**Found by** An independent tester of the core, by a recorded check (a model).

**Seen** After a rename to `X.half-done-2`, every credential that was limited to something below got ENOENT.

**Cause** [What a recovery has set aside](bug-half-done-is-served-by-inode.md) was known by any number in its name.

**Fix** The number must be one that can be an era, up to the present one. So no name counts in a cluster that has had no recovery.

**Test** `TestAUsersOwnNameSetsNothingAside` in `internal/lab/sim`.

**Cost** None.
