# 1 MiB of small writes takes 3.5 GiB of a store's memory

**State** Open.

**Kind** Crash (out of memory), security.

**Promise** docs/security.md, Budgets: reads and writes of file data in progress take 128 MiB for one address, and 512 MiB for one credential.

**Needs** A render credential that may write anywhere, and the raw protocol. No file and no commit are needed.

**Seen** In every run 1,800 writes of 70 bytes took one store from 36 MiB to several GiB resident (3.5 in the first), and wrote 1.8 GiB to its disk. One address may have three times as many under way, at every store at once.

**Cause** A write that leaves more than 128 pieces is written out whole (internal/store/engine/write.go:102). That reads the base and builds the object, 2 MiB in all, and then waits for the disk. The call is charged only for the bytes that came with it, for memory and for time. A repeat does the same in `checkRepeat`. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. In `store.write`, charge a write that has a base for what flattening it may take, before staging it. Charging three times its length made this reproducer pass. The trap: that also turns away honest small overwrites early, so better charge, or take a slot, just where the engine decides to flatten. Charge the time too.

**Test** `TestWritesThatAreFlattenedStayWithinTheBudget` in `internal/lab/hostile/attacks/small_writes_test.go`. It is expected to fail.

**Known issue** A hostile client that may write can fill a store's memory with small writes. Revoke its credential.
