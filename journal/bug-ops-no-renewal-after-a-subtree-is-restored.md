# A credential cannot be renewed once a subtree has been removed and rolled back

**State** Open.

**Found by** An independent tester of the operator's tools (a model). It also shows on ced2b657.

**Seen** `credential issue` succeeded. Running mounts refused the renewal, said so only in their logs, and lost their sessions at the expiry.

**Cause** The directory has come back as a new inode, so the renewal has other limits. No fix has been tried. A mount would have to change its limits within a session.

**Test** The reproducer of this name is marked.
