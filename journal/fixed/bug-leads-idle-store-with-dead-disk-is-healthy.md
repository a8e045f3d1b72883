# A store whose disk gives EIO for everything stays Healthy for as long as nobody uses it

**State** Fixed.

**Kind** Wrong answer from `status`; broken promise. Nothing repairs the lost copies meanwhile.

**Promise** docs/operations.md: `healthy` means that "all that was committed has three copies", and a store "tests an idle disk every three seconds".

**Needs** One disk that dies with errors, and does not hang, while its store gets no write and no read: a weekend, or a full store of old snapshots. A busy farm finds it at the next write.

**Seen** In the simulation, every time. After a scrub of six minutes, which is 11 GiB, status still said Healthy 15 minutes after the disk died. On a nearly empty store the next scrub found it in 15 s.

**Cause** The probe failed every 3 s, which was only logged. So only the next scrub noticed.
The rest before that is the square of the pass's minutes, which is six days for any disk that holds 170 GiB or more.

**Fix** A probe that keeps failing counts as one that hangs: after 10 s the store stops reporting, until a probe or a write succeeds. A lack of space or of descriptors does not count.
The probe's file is removed after a fault, so that one bad sector there does not take the store out.

**Test** `TestIdleStoreWithADeadDiskIsNoticed` in `internal/lab/sim`, which now allows one minute and not fifteen, and `TestAnIdleStoreIsSilentOnlyWhileItsDiskIsAtFault` in `internal/store`.
Both were seen to fail without the fix.

**Cost** An idle store whose disk has become read-only now counts as dead, as it would at its next write. The probe only writes, so a disk that fails only reads is still left to the scrub.

**Attack** A second reader read the change, and found nothing. It takes four failed probes in a row, and probes go on while the store is silent. If many idle stores turn read-only at once,
all count as dead, but clients still ask such stores for what they hold. No new case was run.
