# After a recovery, a rollback overwrote the wrong file

**State** Fixed.

**Kind** Wrong answer.

**Found by** An independent tester of the operator's tools (a model).

**Seen** Frames on another crew than their directory were renumbered, and one crew went back to before that. Later diffs listed the wrong frame, and a rollback overwrote it. `fsck` passed.

**Cause** An inode has the name of its newest link, by which diffs go. The recovery compared only its parents with the entries.

**Fix** The recovery compares the name too, and corrects it. For clusters that have recovered already, diffs and rollbacks look up the name of a file on another shard than its directory before they trust it.
`fsck` names such files and directories, and a rename mends them. Until then a diff shows such a directory's other name.

**Test** `TestAnInodeHasItsEntrysNameAfterARecoveryHasTornARename` in `internal/lab/sim`, which failed without the fix.

**Cost** One lookup for each changed file that was moved across shards. A recovery holds in memory the files with hard links across shards.
