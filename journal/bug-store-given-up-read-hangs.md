# A read of a given-up file waits for ever while a dead store is still in its group

**State** Open.

**Kind** Hang; broken promise.

**Promise** docs/operations.md: after giving up, "A read of the lost bytes fails with EIO after 30 s". `realmfs fsck --help` says the same.

**Needs** A version has been given up, and one of its group's stores is dead and not yet replaced. With three stores, or with no room, it cannot be replaced or removed. So a backup or a job that meets the file stops there. It is rare.

**Seen** In the simulation, every run: the read still waits after ten minutes.

**Cause** client/internal/stores/read.go:81 gives `ErrGone` only if every listed store answers that it lacks the version. The client is never told that a version was given up. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. When a read has failed, ask the shard whether the version is given up, and then fail if no store that answers has it.
The trap: taking a store that is out for one that lacks the version would give EIO for data that is only out of reach.

**Test** `TestAReadOfAGivenUpVersionFails` in `internal/lab/sim/given_up_read_test.go`. It is expected to fail.

**Known issue** A read of a given-up file waits for ever while a dead store is in its group. Replace that store.
