# After a reset, a program whose mapping had kept its lock went on without it

**State** Fixed.

**Found by** An independent tester of the clients and connectors (a model).

**Seen** After `open`, `flock`, `mmap`, `close`, a fence and a reset, the program changed the tree while another mount had the lock (S15).

**Cause** Holders were looked for only by their descriptors.

**Fix** Those who map the file count as holders too. So does a process whose mappings cannot be read in 2 s, since it may be waiting for this mount with its memory locked.

**Test** `TestAResetLetsNoProgramGoOnWhoseMappingKeptItsLock`, which failed before.

**Cost** One reading of every process's mappings for each lost lock.

**Its tester** found that the first fix looked at mappings only if nobody had a descriptor, so any reader hid the holder. It also found a holder whose main thread had ended, which procfs shows with no descriptors.
Both are mended. The test now has a reader, and the second case is a script in `internal/lab/e2e/reproducers/testdata/fixed`.

**A failed run** The second version refused everybody while the whole search took over 2 s. `TestAResetLetsNoOrphanGoOnWithoutItsLock` then once saw a stranger refused, under the race detector on crowded cores, probably for that reason.
