# After a remount, a stuck mount names its lost frame only as `(inode N)/beauty.1001.exr`

**State** Open.

**Known issue** Hang or false error, by one fault: After a remount, a stuck mount names its lost file without the path.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

**Harm** Other. The operator cannot tell which shot's job to run again, and that job may have exited with 0.

**Promise** O47, and docs/fences.md ("Find the files"): `clients list` and `clients reset` name a stuck mount's files.

**Needs** A remount while a file is open, and then one ordinary fault (a fence).

**Seen** 3 of 3 runs. Without the remount the whole path is given (1 of 1).

**Cause** `lastPathLocked` (client/internal/save/stuck.go:177) uses only the tree's hints, which a remount drops.

**Fix** Carry the paths of the files that are open for writing or locked, or have `clients list` and `reset` ask the shards for the rest of the path.

**Test** `internal/lab/e2e/reproducers/testdata/client2-remount-hides-the-path-of-a-lost-frame`, which is expected to fail.
