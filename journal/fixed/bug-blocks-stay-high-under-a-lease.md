# A truncated file's count of blocks stayed too high on another mount

**State** Fixed.

**Seen** In the simulation, a file that had been cut to one byte of data kept the count of 345 on a client that had looked at it just then. [The refused work](../refused-work.md) found it.

**Cause** The sweep after a large truncation lowers the count of allocated bytes, and recalls no read lease.

**Fix** No lease covers a file until its sweep is over.

**Test** `TestR17NoLeaseCoversAFileThatIsBeingSwept` in `client/readlease_rules_test.go`. It failed without the fix.

**Cost** Each look at such a file asks its shard, for as long as the sweep takes.

**Attack** A second reader only read the change. The shard and the client use the same rule, and a file gets a cut only under a write lease, which has recalled its readers.
