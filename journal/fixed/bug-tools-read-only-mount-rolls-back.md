# Through a read-only mount, a user could roll a shot back, clone, release holds and add schedules

**State** Fixed.

**Seen** With `-o ro`, `touch` gave EROFS, but every command of `realmfs snapshot` worked.

**Cause** The commands are ioctls, which the kernel does not hold to a mount's being read-only.

**Fix** The kernel vouches, as it does for groups: before a change, the command opens a made-up file in the directory's `.snap` for writing, and the mount refuses every operation but the reading ones without that
proof. It holds for one user, one directory and one message. A flag in the mount would have missed read-only bind mounts and remounts.

**Test** `TestMounts/read-only` in `internal/lab/e2e/mounts`, through a bind mount. It failed without the fix. The original reproducer failed at 34e1abb, and passes unchanged.

**Cost** The version of the commands' messages. Each changing command makes two more lookups and an open. Setting a quota and removing a schedule now need the right to search the directory that is given.

**Attack** A second reader found that a proof named its directory by the inode alone. With a directory bound read-only below a writable one, an open in `.snap/NAME/DIR` of the upper one would have counted for the
live directory. A proof now names the snapshot too. `TestAWritableWayIntoASnapshotProvesNothingOfTheLiveDirectory` in `internal/mount/proofs_test.go` failed before that. The original reproducer passed.
A third reader read that change and found no fault.
