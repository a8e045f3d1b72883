# A store whose disk gives EIO for everything stays Healthy for as long as nobody uses it

**State** Open.

**Kind** Wrong answer from `status`; broken promise. Nothing repairs the lost copies meanwhile.

**Promise** docs/operations.md: `healthy` means that "all that was committed has three copies", and a store "tests an idle disk every three seconds".

**Needs** One disk that dies with errors, and does not hang, while its store gets no write and no read: a weekend, or a full store of old snapshots. A busy farm finds it at the next write.

**Seen** In the simulation, every time. After a scrub of six minutes, which is 11 GiB, status still said Healthy 15 minutes after the disk died. On a nearly empty store the next scrub found it in 15 s.

**Cause** The probe fails every 3 s, and internal/store/watchdog.go:82 logs that at debug level and goes on. So only the next scrub notices.
The rest before that is the square of the pass's minutes (scrub.go:30), which is six days for any disk that holds 170 GiB or more. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Count a probe that keeps failing as one that hangs: stop reporting after 10 s, and begin a scrub. With the first half the reproducer passed.
The trap: ENOSPC, EDQUOT and EMFILE from the probe are no sign of a dead disk, and must not take all stores of a full cluster out.

**Test** `TestIdleStoreWithADeadDiskIsNoticed` in `internal/lab/sim/idle_dead_disk_test.go`. It is expected to fail.

**Known issue** An idle store whose disk gives EIO stays "Healthy". Run `fsck` before you wipe another disk.
