# After a reset, a program whose mapping had kept its lock went on without it

**State** Fixed.

**Found by** An independent tester of the clients and connectors (a model).

**Seen** After `open`, `flock`, `mmap`, `close`, a fence and a reset, the program changed the tree while another mount had the lock (S15).

**Cause** Holders were looked for only by their descriptors.

**Fix** If nobody has one, those who map the file count as holders. If that search takes over 2 s, as when a process waits for this mount with its memory locked, everybody counts.

**Test** `TestAResetLetsNoProgramGoOnWhoseMappingKeptItsLock`, which failed before.

**Cost** One reading of every process's mappings for such a loss.
