# With the right disks back, a whole shot stays set aside

**State** Open.

**Found by** An independent tester of the recovery's fixes (a model).

**Seen** Old disks were started by mistake, and then the right ones. A clone, or a rollback that could not be repeated, is whole again but stays at `NAME.half-done-ERA` (O42). ced2b657 left a part in `lost+found`.

**Cause** By reading, nothing takes back that rename.

**Fix** None has been tried. The recovery could drop a stopped trace once every shard has its part, and give the target its old name if that is free.

**Test** The reproducer of this name in `internal/lab/e2e/reproducers`.
