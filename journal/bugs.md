# Bugs that the tests found

## The Raft host's random test hung (a bug in the test)

**Symptom.** About one schedule in a thousand never ended.
**Cause.** The test makes log syncs take simulated time. Pebble's `Close` syncs with its mutex
held; a compaction waited for that mutex, and under `synctest` the clock stands still while
anything waits for a mutex. A real disk cannot cause this.
**Fix.** Syncs take time only while the member runs, not while it opens or is torn down after
its disk has been copied. The faults, the load, the seeds and the checks are the same.

## ESTALE after a directory changed parents

**Symptom.** Opening a path gave ESTALE long after another client had moved a directory on it. The
mount tests met it once, and the history checker twice in 14,000 opens.
**Cause.** The kernel keeps one dentry for a directory. When a lookup finds the directory under a new
parent, it moves that dentry, and only *tries* the locks for it. Any rename between directories on the
mount, or a change in the old parent, holds them for a whole commit. The lookup then fails inside the
kernel, and so does its one retry.
**Fix.** Under another parent, a directory is a new inode to the kernel (`nodeKey`). The test "a
directory that changes parents on a busy mount" failed at its third step without this.

## A truncating open brought back mapped bytes

**Symptom.** Found by reading, then seen: a file was 8,192 bytes long after `O_TRUNC` and a write of 5.
**Cause.** Each open purged the kernel's old pages, and a purge writes out the dirty ones. Those of
another descriptor's mapping arrived after the truncation.
**Fix.** Only an open that can read the old contents purges. Test: "truncating discards mapped stores".

## A fast writer hung on a small disk that filled up

**Symptom.** With stores on 180 MiB disks, a loop of 2 MiB saves blocked in fsync for good, where
it should have got ENOSPC from write.
**Cause.** A store says that it is full while it still has a margin for writes under way, but the
client heard that only with its next heartbeat. In that second it accepted more than the margin,
and a write that has been accepted can only wait for space.
**Fix.** Each acknowledgement says whether the store is full, and the client believes it at once.
The margin on a small disk rose from an eighth to a quarter, up to 64 MiB, to hold a client's whole
window. Test: `TestAFastWriterHearsOfAFullDiskBeforeItsNextHeartbeat`.

## A patched object kept three times its size alive

**Symptom.** After 1,848 patches, a 256 KiB object took 788 KiB.
**Cause.** The rule that rewrites a wasteful version guessed each blob's length from the last byte
in use. Later patches had covered the ends of earlier ones, so the guess was far too low.
**Fix.** An extent records its blob's length. Test: `TestPatchingKeepsAnObjectCompact`.

## A quarter of a small store's disk held nothing

**Symptom.** A 16 MiB store refused writes with 11.4 MiB stored.
**Cause.** A segment was sealed when the next batch would not fit, which wasted the rest of its
preallocated space.
**Fix.** The last batch may run over a segment's size. Test: `TestFullComesEarlyAndGoes`.

## A store on a brimful disk never freed anything

**Symptom.** Another process filled a store's disk. Every file was then deleted, and the store held
0 bytes, but its segments stayed.
**Cause.** The store gave up its ballast so that the index could be written, and compaction took that
space first. No segment may be removed until the index is durable.
**Fix.** Segments never take the last 4 MiB of a disk. Test: `TestCompactionLeavesTheLastSpaceToTheIndex`.
