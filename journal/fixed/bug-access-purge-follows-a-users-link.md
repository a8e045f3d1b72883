# Root's `snapshot purge` followed a user's link, and deleted a file outside the shot

**State** Fixed.

**Kind** Security, and lost data.

**Found by** An independent tester of the guards of access (a model).

**Seen** The shot's owner put a symbolic link in place of a directory while root purged it. A file of root's on the local disk went, and an empty directory elsewhere in the mount.

**Cause** The purge collected paths as strings, and resolved each anew for the listing, the commands to the mount and the removal.

**Fix** It descends by open directories, follows no link, enters no mount, and demands the inode that its survey has seen. It removes a name only through its open parent, and a directory only as a directory.
A bind mount of the same file system is now refused too: comparing devices had missed it.

**Test** `TestAPurgeRemovesOnlyWhatItHasSurveyed`. Its cases with links put them there after the last check.

**Cost** The command needs `/proc` and Linux 5.6, as `sync` and `pin` do.
