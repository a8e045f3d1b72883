# A credential cannot be renewed once a subtree has been removed and rolled back

**State** Open.

**Known issue** Hang or false error: Running mounts take up no renewal once a subtree of their credential has been removed and made again. Mount them anew.

**Found by** An independent tester of the operator's tools (a model). It also shows on ced2b657.

**Seen** `credential issue` succeeded. Running mounts refused the renewal, said so only in their logs, and lost their sessions at the expiry.

**Cause** The directory has come back as a new inode, so the renewal has other limits.

**Tried** Three designs, on paper only:
- The mount changes its limits. Its session, pins and permits date from the old ones.
- The new credential names the removed directory too, and a renewal keeps the first one's subtrees. `issue` cannot tell a renewal from the next vendor's credential for the same paths, who could then read the last vendor's shot in snapshots.
- The certificate lists former subtrees, which count only in a chain that began with them. That seems sound, but needs a new field, a level, and a review of its own.

`issue` now warns, and names the credentials that it cannot renew (`TestARenewalMayNameASubtreeThatHasBeenRemoved`). That is no fix.

**Test** The reproducer of this name is marked.
