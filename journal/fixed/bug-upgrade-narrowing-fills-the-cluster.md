# A code that narrowed beside a backup filled the cluster

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** Two of six stores were out, and the rest a third full. Then every save gave ENOSPC. [The narrowing](../margins.md) had brought this about.

**Cause** Coding may use a full store's margin, since it makes room. But a narrower code takes more, and a backup keeps the old stripes too.

**Fix** A change of width that adds bytes goes on only while each store has an eighth of its capacity left for new writes. Rescues are not held back.

**Test** `TestANarrowerCodeBesideABackupLeavesRoomForSaves` in `internal/lab/sim`, which fails without the fix.

**Cost** On stores that are fuller than that, coded data stays exposed and the cluster unhealthy, until domains or room are added.
