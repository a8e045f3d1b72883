# `rollback` and `frames` silently used the newest ancestor's snapshot of a name, which anybody could plant

**State** Fixed.

**Seen** After a stranger's `mkdir .snap/approved` at the top, `frames` called a shot with a gap safe, and `rollback` restored nothing.

**Cause** `FindSnapshot` returned the last of all inherited snapshots of that name.

**Fix** It refuses, and the command lists the candidates with their directories and their `_NAME_INODE` forms. A snapshot that lacks the directory, but has its path, is a candidate too. A directory's own snapshot
still wins, so that nobody can block its name. When an ancestor's is used, the command says whose on standard error.

**Test** `TestMounts/ambiguous-names` in `internal/lab/e2e/mounts`, which failed without the fix. The original reproducer failed at 34e1abb, and passes unchanged.

**Cost** Whoever may write to an ancestor can make a short name ambiguous, and a script that uses it then fails. Finding an inherited name takes two or three more calls for each ancestor.

**Attack** A second reader read the search, also for honest names that it would refuse, and found none but those under Cost. The test passed with read leases on, and the original reproducer passed.
