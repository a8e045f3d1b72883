# A paused reader delays another mount's snapshot by half a second

**State** Open.

**Kind** Broken promise. The delay is short.

**Promise** If a client cannot be reached, snapshot creation is not delayed (P5). "A snapshot waits for no client" (docs/architecture.md).

**Needs** A mount is paused or cut off within 0.5 s of reading a directory. On another mount, one program changes that directory. A second one there has an unconfirmed write
on the same shard, and asks for a snapshot, of any directory. That can happen on a workstation that both publishes and takes snapshots.

**Seen** In the simulation, every time: 491 ms, against 1.4 ms while the reader runs. If the write is on another shard, there is no delay.

**Cause** The leader holds a commit while it waits for the holder (internal/shard/readleases.go:104). A session has one commit in flight to each shard
(client/internal/oplog/order.go, `Pick`), so later writes queue behind it, and a snapshot waits for its client's log (client/snapshots.go:152). journal/read-leases.md admits this for a close. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Treat a read lease as R13 treats a write lease: wait for the recall *before* the step enters the log. The leader answers "later", or the client asks for the recall in a call of its own.
With leases off this reproducer passes. The trap: "later" must be an outcome that goes through the shard's log under the commit's number, or a repeat of the commit is applied twice.

**Test** `TestAnUnreachableReaderDelaysNoSnapshot` in `client/paused_reader_test.go`. It is expected to fail.

**Known issue** A paused reader can delay another mount's snapshot by half a second. Mounts without read leases don't cause that.
