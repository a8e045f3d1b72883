# After a mount had been paused, an open descriptor read bytes that were overwritten long before

**State** Fixed.

**Seen** A read that began 1.7 s after another mount's close gave the old bytes.

**Cause** The kernel counts an answer's timeout from when it gets it, so a pause before the answer was added to it.

**Fix** A live file's attributes have no timeout. Each read and `fstat` asks the mount, which goes by its own clock.

**Test** `TestALiveFilesAttributesAreNeverCached` in `internal/mount/table_test.go`. It fails without the fix. The reproducer says "right".

**Cost** Each `fstat` and each check of permissions is a request to the mount.

**Attack** A second reader read the fix and reran the reproducer, which says "right".
