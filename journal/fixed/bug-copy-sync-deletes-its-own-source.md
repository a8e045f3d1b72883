# `sync --delete` destroyed its source if that was named through a second mount

**State** Fixed.

**Kind** Lost data.

**Found by** An independent tester of copies (a model).

**Seen** `realmfs sync --delete B/shows/incoming A/shows`, with two mounts of one cluster, removed `incoming` before it had copied anything. The other way round, the copy did not end.

**Cause** The check for nested trees compared only paths.

**Fix** It compares identities: device and inode, or in realmfs cluster and inode. Going up from the inner tree would stop at the top of a bind mount. So it looks in the outer tree
under each ending of the inner's path, both as the process sees that and as its file system has it (internal/snapshot/copier/apart.go). `mirror` has the same check.

A tree can also be moved into the other during the copy. So the walk neither enters nor removes the other tree's top, and it removes nothing through any mount.
A destination in `.snap` is refused, since `--delete` deleted the empty snapshots there.

Comparing the times of change in place of the cluster was thought of, and left: two mounts can show a directory's times a second apart.

**Test** `TestSync/a_request_that_makes_no_sense_changes_nothing`, with second mounts and bind mounts. It failed without the fix.

**Cost** A few lookups at the start, and a new question to the mount. It is asked only if two directories have one inode number on two devices. An older mount does not know it, and the command then asks for `realmfs remount`.

**Its tester** found that the command did not ask for that, but spun for ever: an older mount takes an unknown question for a change, and demands a proof that the command saw no reason to give.
That answer now means another release (`TestAReadThatAnOlderMountTakesForAChangeIsNotRepeated`).
