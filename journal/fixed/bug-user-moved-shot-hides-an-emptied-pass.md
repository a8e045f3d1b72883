# A moved shot's emptied pass is missed from its new parent

**State** Fixed.

**Found by** An independent tester of the check (a model). Its script was lost, so the developer (a model) rebuilt the case from its name and cause.

**Seen** `sq1` had a snapshot. Its shot was moved to `sq2` and lost a pass, and `sq2` was safe.

**Cause** Below its top, a survey asked only for each directory's own snapshots.

**Fix** It asks for all that hold the directory in another parent, and grafts those that it does not reach by another path. If a graft would hide a directory that had the path then, both pasts are judged. The shard filters the list, so a directory that never moved still costs one call.

**Test** `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` in internal/snapshot/frames, and frame-history.sh in internal/lab/e2e/mounts.

**Cost** For each directory, the shard steps through the snapshots that hold it. No speed was measured.
