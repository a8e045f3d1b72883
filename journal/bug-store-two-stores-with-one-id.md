# An old disk and its replacement restart each other for ever, while status says Healthy

**State** Open.

**Kind** Crash loop; broken promise.

**Promise** docs/operations.md says to start a blank disk "at the same address", and later to "bring back any store that is away, even with a failing disk or an old copy of one".

**Needs** Both of those, with the old disk at another address. Moving a disk to another bay does it too, if the blank one starts first. So does a copied disk. We saw no data lost.

**Seen** In the simulation, every run: 79 restarts in two minutes, and status said Healthy 120 times of 120.
By the code, a store too large to list in 1.5 s never catches up then, and each join aborts the commits across shards that are under way.

**Cause** A blank disk takes the id of its address (internal/timeline/stores.go:30), and the old disk keeps that id too. Each join ends the other's incarnation (line 41), and the other joins again after a second (internal/store/store.go:73). (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Record which disk has an id, for example by its salt. Give any other disk a new id, and list it as a former member of the groups that it holds.
A copy has the same salt, so also refuse a join while the id's present incarnation answers at another address. Merely refusing the old disk would lock out what may be the last copy.

**Test** `TestAnOldDiskAndItsSuccessorDoNotFight` in `internal/lab/sim/twin_disks_test.go`. It is expected to fail.

**Known issue** An old disk and its replacement restart each other for ever. Stop one of them.
