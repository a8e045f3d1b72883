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
