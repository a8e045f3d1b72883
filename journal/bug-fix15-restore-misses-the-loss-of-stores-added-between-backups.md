# A backup that has lost its stores is restored without a word, after an older one was tried

**State** Open.

**Found by** An independent tester of [the refusal of unrepaired backups](bug-ops5-repair-skips-the-backup-that-a-recovery-keeps.md) (a model), in 2 of 2 runs. It came with the count of holders.

**Seen** The restore exited with 0, and 130 of 300 files had no copy. They were gone either way, and what is missing is the refusal.

**Cause** A store notes the holders from the map of its first join in a pending recovery, which can be older than the backup.

**Not tried** Using the noted holders only for backups at or before that map, and having each manifest say which stores had duties. It was found too late to test. Counting by the manifest alone missed a commoner loss, so the holders stay.

**Test** The reproducer of this name is marked.
