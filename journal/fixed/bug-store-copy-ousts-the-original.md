# A copy of a store ousted the original while another store was down

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** In the simulation with three stores, one of them dead. A copy of another's disk was started on a new machine with the same `--advertise`. The copy and the original then took the id from each other over and over, though only the original could be called.

**Cause** [A store that cannot be called joins when it is needed](bug-stores-all-fall-silent.md). It did so even where the reason was that another store answers at its address.

**Fix** Such a store is never needed (`isNeeded` in `internal/store/reach.go`).

**Test** `TestAStoreIsNotNeededWhileAnotherAnswersAtItsAddress` in `internal/lab/sim`, which fails without the fix.

**Cost** One more call back, of up to 3 s, before a silent store speaks again. A copy cannot be told from its original while the metas can call neither.

**Attack** A second reader found no other way, by reading. If the metas do not answer the new call back, the store stays out and asks again. A copy still joins while its original is down, as the cost says. The test fails without the fix.

That breaks no promise: the copy is a store that returns on an old disk, and it joins only when two of a group's three stores are at fault, where B12 allows a cost in time and Y1 sets no limit.
Both cases were run once in the simulation, with a second store dead. An original that had been down took its id back and kept it. One that the metas could not call
traded the id with its copy until they could, and the slowest of six saves took 5.1 s. In both, every file was read back and the cluster became healthy.
