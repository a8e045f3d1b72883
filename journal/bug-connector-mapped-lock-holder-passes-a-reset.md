# After a reset, a program whose mapping had kept its lock went on without it

**State** Fixed.

**Found by** An independent tester of the clients and connectors (a model).

**Seen** After `open`, `flock`, `mmap`, `close`, a fence and a reset, the program changed the tree while another mount had the lock (S15).

**Cause** Holders were looked for only by their descriptors.

**Fix** Those who map the file count as holders too. If that search takes over 2 s, as when a process waits for this mount with its memory locked, everybody counts until it has ended.

**Test** `TestAResetLetsNoProgramGoOnWhoseMappingKeptItsLock`, which failed before.

**Cost** One reading of every process's mappings for each lost lock.

**Its tester** found that the first fix looked at mappings only if nobody had a descriptor, so any reader hid the holder. It also found a holder whose main thread had ended, which procfs shows with no descriptors.
Both are mended. The test now has a reader, and the second case is a script in `internal/lab/e2e/reproducers/testdata/fixed`.
