# One unreadable block makes a meta panic after every start, and it never refills itself

**State** Open.

**Kind** Crash, and a broken promise.

**Promise** R15 in docs/architecture.md: a member "that finds damage sets its data aside in `damaged-N` and refills itself from the others; one that meets it while serving first starts its own program anew".

**Needs** One block of one meta's state that gives EIO: a bad sector, or any rot on btrfs or ZFS. That is the commonest way for a disk to fail.

**Seen** Real processes on a real btrfs. The meta died in 12 of 12 starts with "panic: the metadata on this disk cannot be used: ... input/output error", and set nothing aside.
Each start, it took the shard back and died at the next read of that block. The others went on serving, so nothing was lost, but the crew has no failure to spare until an operator empties the disk.
With the same bytes changed but readable (`CONTROL=1`), it refills itself.

**Cause** Only Pebble's `DataCorruption` event records damage (internal/replica/disk.go:110), and EIO is none. So `must` (internal/kv/kv.go:132) panics with nothing recorded.
The scrub would call it rot, but first runs ten minutes after a start (internal/replica/repair.go:22). By the code, EIO while opening (disk.go:132) or in a compaction also ends the process for ever, with nothing recorded. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Catch a failed read in the file system wrapper (`scrub.FS`), and treat it as `meetRot` does. Take EIO in `openPebble` for damage too, as the scrub's `isLoss` does. Scrub at once after any unclean end. With the first of these the reproducer passed.
The trap: a pulled cable gives EIO on several metas at once. They must set the data aside, never delete it, and should first read the block once more.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/leads-bad-sector-crash-loops-a-meta/run`. It is expected to fail.

**Known issue** A bad sector makes a meta crash after every start. Start it on an empty disk.
