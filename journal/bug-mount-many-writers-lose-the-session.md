# Thousands of first writes beside one long write() make a step that the shard refuses, and the session is lost

**State** Open.

**Kind** Loss of accepted writes and locks, for every user of the mount.

**Promise** internal/wire/stepweight.go: "a client keeps its own well below the limits, since a refused step loses its writes". Only a fence may lose them (docs/semantics.md).

**Needs** No fault. More than 2,048 threads wait for the leases of different files, while a long `write()` is between two pieces. With large extended attributes about 500 should do. Unlikely, unless a user wants it.

**Seen** Every time with 2,500 files, in the simulator; never with 1,500.

**Cause** `prepareLocked` checks for room only before it waits for the lease (`admitted`, client/write.go:162). A split write puts off the cut, so all the waiters join one stretch, and internal/shard/weight.go:88 refuses it. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Check again after the lease has come, at least for `stretch.long()`. With that the reproducer passed.
The trap is to wait there for the backlog too, with a lease that another client wants, which is why `admitted` exists.

**Test** `TestManyFirstWritesBesideALongWrite` in `client/many_writers_test.go`. It is expected to fail.

**Known issue** If thousands of threads begin to write different files beside one long `write`, the mount can lose its unconfirmed writes, with EIO. Keep to fewer than 500 at once.
