# A mount with an address that can never be dialled succeeds, and every call then waits for ever

**State** Fixed.

**Found by** An independent tester of supervisors' work (a model). Line numbers are those of ced2b657.

**Kind** Hang, after a mistake in fstab.

**Promise** None by id. Bad input must get a clear error.

**Needs** A source written as for NFS, `HOST:7100/shows`, or a port such as 710000.

**Seen** Every time. `mount.realmfs` exits with 0 after a warning. The control, with the plain address, is right.

**Cause** `CheckAddress` (internal/wire/transport/transport.go:186) accepts any text as a port. The fix for a space after a comma mended only spaces.

**Fix** `CheckAddress` reads the port as the dialler will, and refuses a slash in the host.

**Test** `TestAnAddressThatCannotBeDialledIsRefused`. The reproducer says "right".

**Cost** None.
