# A whole backup from between two recoveries is refused

**State** Open.

**Found by** An independent tester of [the refusal of unrepaired backups](bug-ops5-repair-skips-the-backup-that-a-recovery-keeps.md) (a model), in 2 of 2 runs. It came with the count of holders.

**Seen** A whole backup is refused. With `--accept-missing-data` every file is whole.

**Cause** A store notes the holders from the map of its first join in a pending recovery, which can be older than the backup.

**Not tried** Using the noted holders only for backups at or before that map, and having each manifest say which stores had duties. It was found too late to test. Counting by the manifest alone missed a commoner loss, so the holders stay.

**Test** The reproducer of this name is marked.
