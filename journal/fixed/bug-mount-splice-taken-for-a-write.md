# A splice was taken for a part of its thread's next write

**State** Fixed.

**Kind** Wrong answers.

**Seen** Only since the mount [watches its callers](../bug-mount-write-cut-in-half.md), so in no release. A thread spliced 1,000 bytes into a file, and then began a long `write` behind them.
A snapshot that the same mount took meanwhile lacked the 1,000 bytes, which breaks P2. And after a `splice` or an `io_submit`, a thread that went on computing made the mount's next save take 3 s.

**Cause** The kernel counts neither call among a thread's writes. The mount looked at the thread's system call only at a cut, when that could be a later one, or none.

**Fix** It looks while the first piece waits for its answer (`callOf` in `internal/mount/calls.go`), and watches only the calls that are counted. A worker of `io_uring`, which shows the call during which it was made, is in none.
A count that can no longer be read is not taken for an unchanged one.

**Test** "a splice is no part of the next write" in `TestMounts`, and one case of `TestOnlyTheFirstPieceOfACallIsSureToDeliverItsError`. Both fail without the fix. The 3 s were measured by hand, and became 0.03 s.

**Cost** One more file is read for each write. `dd` with blocks of 4 KiB showed no difference on a busy machine. An asynchronous write whose caller never sleeps is answered 1 s late.

**Attack** A second reader only read it, and found nothing new. By the code, an asynchronous write is still mistaken if its thread is already in a `write` of the same file when its first piece arrives.
