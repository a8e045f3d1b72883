# `restore --dir` takes stores outside its directory for silent

**State** Open.

**Found by** An independent tester of [the refusal of unrepaired backups](bug-ops5-repair-skips-the-backup-that-a-recovery-keeps.md) (a model), in 2 of 2 runs. It came with the count of holders.

**Seen** A whole backup is refused. With `--accept-missing-data` every file is whole.

**Cause** `findLocal` reads only the notes in that directory.

**Not tried** Asking the other holders over the network.

**Test** The reproducer of this name is marked.
