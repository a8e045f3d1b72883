# One unreadable block makes a meta panic after every start, and it never refills itself

**State** Fixed.

**Kind** Crash, and a broken promise.

**Promise** R15 in docs/architecture.md: a member "that finds damage sets its data aside in `damaged-N` and refills itself from the others; one that meets it while serving first starts its own program anew".

**Needs** One block of one meta's state that gives EIO: a bad sector, or any rot on btrfs or ZFS. That is the commonest way for a disk to fail.

**Seen** Real processes on a real btrfs. The meta died in 12 of 12 starts with "panic: the metadata on this disk cannot be used: ... input/output error", and set nothing aside.
Each start, it took the shard back and died at the next read of that block. The others went on serving, so nothing was lost, but the crew has no failure to spare until an operator empties the disk.
With the same bytes changed but readable (`CONTROL=1`), it refills itself.

**Cause** Only Pebble's `DataCorruption` event records damage (internal/meta/replica/disk.go:110), and EIO is none. So `must` (internal/meta/kv/kv.go:132) panics with nothing recorded.
The scrub would call it rot, but first runs ten minutes after a start (internal/meta/replica/repair.go:22). By the code, EIO while opening (disk.go:132) or in a compaction also ends the process for ever, with nothing recorded. (Line numbers are those of 34e1abb.)

**Fix** A read, an open or a listing that fails with EIO, or with a file system's word for a wrong checksum, is made once more. If it fails again it is damage (internal/meta/replica/disk_watchdog.go), and is treated as rot is:
at a start the data is set aside; while serving or compacting, the damage is recorded and the program starts anew; in the scrub, the member waits until the others can do without it.
Nothing is deleted. A disk that has gone altogether cannot record the damage, so it keeps its data. So does the only member of a crew, which nobody could refill. A failed write is still no damage, and stops the process.

**Test** `TestAMemberThatStartsOnABadBlockRefillsItself`, for each kind of file, and `TestAMemberThatMeetsABadBlockRefillsItself` in `internal/meta/replica`. Both fail without the fix.
Beside them are the tests of one failed read, an unplugged disk and the scrub. The original reproducer, on btrfs, said "right", with no death.
At d46dd00 it cannot tell, since nothing reads the middle block of the table, which it spoils. A copy that spoils the block at three quarters says "right".

**Cost** A start after a refused read may take some seconds more, to ask the others. Beside a dead meta, one with a bad block keeps its data and goes on failing. The new file `UNREADABLE` is ignored by older programs.

**Attack** A passing fault of two or three disks at once made all of them set their data aside, and stopped the crew until an operator came. Before the fix they had only restarted.
Now a refused read costs a member its data only while a majority without it has theirs (internal/meta/replica/refill.go). Otherwise it goes on with what it has, or exits if it cannot open that.
`TestDisksThatRefuseReadsTogetherKeepTheCrewsData` failed before. A refused read also made a drained node tell its heir that the seat's data was lost; the heir now tries again, as it did before the fix. `TestARefusedReadIsNoLossOfALegacy` fails without that.

A third reader attacked that rule, by reading and in the simulation. Two members cannot rely on each other: of any that give their data up, the last to ask gets no answer from the rest. Rot that is kept
is not served, since Pebble checks each block again, and the stamps prove the log. A start that fails leaves the data whole (`TestAFailedStartLeavesUnreadableDataWhole`, for each kind of file). Two things broke, and are mended:

- If a seat had ever moved, a member that could not read its identity file never got through a cold start, and so nor did its crew of three. It asked the timeline, which waited for it, and then the first roster's nodes.
  It now asks those of `--metas` for the roster (`TestAnUnreadableIdentityDoesNotStopAColdStartAfterASeatHasMoved`).
- After any refused read, a member that heard that a forced recovery had left it out could forget that at its next start (`TestARefusedReadDoesNotSaveADiskThatARecoveryLeftOut`).

A member that cannot open its data exits unless the others answer within 3 s. If it is the first to start, it must be started again, as its error says.
