# restic-snapshot made no backup beside some thousands of unfinished frames

**State** Fixed.

**Found by** An independent tester of copies (a model).

**Seen** With 14,000 unfinished frames, the script failed with "Argument list too long". No release had this.

**Cause** Each frame that it left out was an argument of restic.

**Fix** They go into a file for `--exclude-file`. restic expands `$` there and trims each line, so `$` is doubled and each line ends in a slash. Only a path with a newline is still an argument.
`--files-from-raw` would have given each backup other paths, by which `restic forget` groups them.

**Cost** restic still matches every file against every pattern.

**Test** `TestABackupLeavesOutMoreFramesThanACommandLineHolds`, in `internal/lab/e2e/copies`.
