# An old disk and its replacement restart each other for ever, while status says Healthy

**State** Fixed.

**Kind** Crash loop; broken promise.

**Promise** docs/operations.md says to start a blank disk "at the same address", and later to "bring back any store that is away, even with a failing disk or an old copy of one".

**Needs** Both of those, with the old disk at another address. Moving a disk to another bay does it too, if the blank one starts first. So does a copied disk. We saw no data lost.

**Seen** In the simulation, every run: 79 restarts in two minutes, and status said Healthy 120 times of 120.
By the code, a store too large to list in 1.5 s never catches up then, and each join aborts the commits across shards that are under way.

**Cause** A blank disk takes the id of its address (internal/meta/timeline/stores.go:30), and the old disk keeps that id too. Each join ends the other's incarnation (line 41), and the other joins again after a second (internal/store/store.go:73). (Line numbers are those of 34e1abb.)

**Fix** If a store joins from another address than the map has, the timeline's leader first calls the old one. If a store with that id answers there, the newcomer joins as a blank disk would, under another id,
and is listed as a former member of the groups that it holds (`runsElsewhere` in `internal/meta/timeline/stores.go`). If nobody answers it keeps the id, and the other disk gets a new one when it returns.
So running disks never share an id, and none is locked out. Recording each disk's salt was not needed, and would not have told a copy from its original.

**Test** `TestAnOldDiskAndItsSuccessorDoNotFight`, `TestAnOldDiskBringsBackALastCopyBesideItsSuccessor` and `TestAMovedDiskKeepsItsIdAndASecondCopyGetsAnother` in `internal/lab/sim`.
All were seen to fail without the fix. The original reproducer passes.

**Cost** A store that has moved joins up to 2 s later. No format changes. While the leader can call neither of two such disks, though most other metas can, they still take the id from each other.

**Attack** A second reader started a blank disk and two copies of the old one at once, in the simulation, and dropped two of three answers to their joins. They ended with three ids, and the last copy was read.
A moved disk whose old address swallows all calls joined in time. The three tests fail without the fix.
