# 1 MiB of small writes takes 3.5 GiB of a store's memory

**State** Fixed.

**Kind** Crash (out of memory), security.

**Promise** docs/security.md, Budgets: reads and writes of file data in progress take 128 MiB for one address, and 512 MiB for one credential.

**Needs** A render credential that may write anywhere, and the raw protocol. No file and no commit are needed.

**Seen** In every run 1,800 writes of 70 bytes took one store from 36 MiB to several GiB resident (3.5 in the first), and wrote 1.8 GiB to its disk. One address may have three times as many under way, at every store at once.

**Cause** A write that leaves more than 128 pieces is written out whole (internal/store/engine/write.go:102). That reads the base and builds the object, 2 MiB in all, and then waits for the disk. The call is charged only for the bytes that came with it, for memory and for time. A repeat does the same in `checkRepeat`. (Line numbers are those of 34e1abb.)

**Fix** The store first tries a client's write as a light one. Where the engine would write it out whole, or check a repeat, it says so instead, having written nothing and holding no lock.
The store then charges the caller's time for the whole version, waits for a turn (`store/turns.go`), and tries again. A credential has 32 such turns at most. Ordinary overwrites need none.
Charging memory to the budget was rejected, since a charge that does not fit turns an honest write away, and without TLS there are no budgets.
The same kind of line now serves reads, proxies' fetches and lookups of an unknown shard, where one credential could take every slot. A write's pass is checked before anything else.

**Test** `TestOneCredentialHasOnlySoManyVersionsInMemory` and `TestASmallWritePaysForTheVersionThatItMakesAStoreMove` in `internal/store/turns_test.go`, and `TestAStoreChecksAWritersPassBeforeItAsksAnybody`
in `internal/lab/hostile`. They fail without the fix. `TestWritesThatAreFlattenedStayWithinTheBudget` is now a heavy test. In the original reproducer all 1,800 writes succeed, and the store's peak is 234 MiB.

**Cost** A write that is flattened or repeated looks at the index twice, and counts as its whole object against the client's share of time. Beyond 32 at once it waits. No format has changed.

**Attack** A second reader found nothing, by reading. A heavy write or a read holds its turn only for the store's own disk, so turns cannot wait for each other between stores, and a credential that holds none is served in order.
A repeat is still verified and compared, and a damaged copy is still written anew. A proxy that fails only sends its reader to the group.
`TestFetchesFromASlowPeerHoldUpNoOtherCredential` and `TestOneCredentialAsksAboutOneUnknownShardAtATime` flood the lines that had no test. On real processes, beside another saver, an honest client scattered 70 bytes over each of 200 objects. It lost nothing, and took 2 to 4 s where it had taken 1 to 2 (three passes each, on a busy machine).
