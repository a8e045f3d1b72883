# A drained meta reported rot that was not there

**State** Fixed.

**Found by** An independent tester of the metas' replication (a model).

**Seen** Ten minutes after a drain it logged that `former-1/identity` had rotted, and set its data aside.

**Cause** The scrub remembers what was written to each file, and did not hear of `RemoveAll`.

**Fix** It does.

**Test** `TestARemovedTreeIsNoRot` in `internal/meta/replica/scrub`.

**Cost** None.
