# A read of a given-up file waits for ever while a dead store is still in its group

**State** Fixed.

**Kind** Hang; broken promise.

**Promise** docs/operations.md: after giving up, "A read of the lost bytes fails with EIO after 30 s". `realmfs fsck --help` says the same.

**Needs** A version has been given up, and one of its group's stores is dead and not yet replaced. With three stores, or with no room, it cannot be replaced or removed. So a backup or a job that meets the file stops there. It is rare.

**Seen** In the simulation, every run: the read still waits after ten minutes.

**Cause** client/internal/stores/read.go:81 gives `ErrGone` only if every listed store answers that it lacks the version. The client is never told that a version was given up. (Line numbers are those of 34e1abb.)

**Fix** When a read fails, and not because every store lacks the version, the client asks the shard whether it has been given up (`client/internal/stores/lost.go`). If so, the failure counts as if all lacked it, and gives EIO after 30 s.
Data that has not been given up is waited for as before. A write that patches such a version hung in the same way, and now fails too.

**Test** `TestAReadOfAGivenUpVersionFails` and `TestAPatchOfAGivenUpVersionFails` in `internal/lab/sim`. Both were seen to fail without the fix. The original reproducer passes.

**Cost** One call to the shard after each failed read, and after a patch's second and later failures. If the shard is away too, the next try comes up to 2 s later.

**Attack** A second reader saw both tests fail without the fix, and read the ways in which a read or a patch can fail. Only the shard's word ends the wait, and it is asked anew each time.
