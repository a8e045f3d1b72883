# Any user could take setuid off anybody's file

**State** Fixed.

**Found by** an independent tester of the core (a model). The tester of the mount found the case of `fallocate`.

**Seen** `chown : FILE`, which is `chown(-1, -1)`, turned root's 4755 file into 755. ext4 gives EPERM. Conversely, a `fallocate` that did not lengthen a file kept a setuid bit that another mount had just set.

**Cause** The kernel sends such a `chown` as a setattr without fields, and checks nothing. It sends the same before a write, and the mount obeyed both.

**Fix** That request clears the bits only for the owner, or a caller with `CAP_FOWNER`. Anybody else gets EPERM, or success without a change if the call may be a write, which clears them by itself. A `fallocate` asks for the latest mode, and clears them too (`internal/mount/privileges.go`).

**Test** "a chown that names nobody" and "an allocation within a file" in `TestNoCallIsJudgedByOldPermissions` fail without it.

**Cost** A round trip for each such `chown`, and for each user's `fallocate`, unless a read lease covers the file.
