# After a chmod, some calls wait behind a stalled truncation

**State** Open, and narrowed.

**Known issue** Hang or false error: If a file gets a new owner while its truncation or `fallocate` waits for an unreachable mount, an open with `O_PATH`, or one that the `chown` overtakes, can hold up its directory meanwhile.

**Found by** The fixer of [the same for readers](fixed/bug-desk-read-waits-for-a-paused-writer-after-a-chmod.md) (a model).

**Seen** A truncation or a `fallocate` waits for an unreachable mount, and a third changes the file's mode or owner. An open with `O_RDWR` then waits as long, though it may only read. It waits in ced2b657 too.
By reading, so do calls that reach the usual node and are not known to be a `stat`: those by a descriptor or `/proc`, an open that the `chmod` overtakes, and one with `O_PATH` after a `chown`.
On a mount that cannot see its callers, that covers `fstat` too. There an open for writing gets ESTALE if the change falls between its two walks.
After a `chown` some wait in a lookup, and can then hold their directory: an open with `O_PATH`, and one whose walk the truncation or the `chown` overtakes.

**Cause** The kernel takes no new permissions for the node meanwhile, and would judge by the old ones.

**Considered** Another node cannot serve a writer, whose pages must be the usual node's, nor a descriptor. A time limit lets in a user whom the new mode shuts out.
Letting those go on whose rights have not changed has not been tried. It needs their groups, and every mode and ACL that the kernel may hold.

**Fix** The waits on the file itself are now [the rule](one-inode-for-an-open-file.md), for readers too, and Y2 states them. Only those in a lookup are left.

**Test** None shows those. `TestAReaderGetsNewPermissionsBesideAStalledTruncation` and `TestAppendersThatAwaitANewOwnerHoldUpNoDirectory` show that other opens hold up no directory.
