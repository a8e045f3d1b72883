# The rollback of a replaced shot stalls saves in the shots beside it

**State** Open.

**Known issue** Hang or false error, by plain use: The rollback of a large shot that was replaced stalls saves in the shots beside it.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

Found by an independent tester (a model), at ebf2288e.

**Harm:** a stall outside PATH, with no fault. `seq/big` has 150,000 files, and is not the directory that the snapshot had under that name. While it is rolled back,
a save in `seq/shot17` on another mount waited 11 and 17 s, against 15 ms. The wait grows with the rollback. Every lookup and listing in `seq` that reaches the shard waits.
Only a mount that has a neighbour's place in its cache gets past. For a show at the top, the directory that is closed would be the root.

**Promises:** Y2 (no call takes 5 s), S38 (no writer outside is harmed). S73 and semantics.md allow a wait for the whole switch only to reads *under* PATH.

**Needs:** plain use. The shot was removed and made again, or another was renamed into its place.

**Runs:** 2 of 2. With `CONTROL=1` the rollback takes away the same files, but the shot is still the snapshot's directory. The slowest save then took 0.1 s.

**Cause:** such a rollback's target is one name, and `Target.Dir` is the parent. `checkSettled` (`internal/meta/shard/restore.go:143`) refuses every read of
`Target.Dir` for the whole switch, whichever name it asks for. That switch cannot be gradual (`timeline/restore/restore.go:241`), and clears and unlinks each name below the old occupant.

**Proposed fix:** let lookups of other names in `Target.Dir` pass. Better, take the occupant away by its one name, end the switch, and empty it out of sight, as a clone is built.

**Test** `internal/lab/e2e/reproducers/testdata/core-rollback-of-a-replaced-shot-stalls-its-neighbours`, which is expected to fail.
