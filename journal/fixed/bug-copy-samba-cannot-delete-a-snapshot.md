# The manual said that a workstation can delete a snapshot

**State** Fixed.

**Found by** An independent tester of copies and gateways (a model). Line numbers are those of ced2b657.

`rmdir shot/.snap/monday` through Samba gives NT_STATUS_DIRECTORY_NOT_EMPTY.

**Kind** other broken promise.

**Promise** docs/workstations.md, Previous Versions: removing a folder in `.snap` deletes that snapshot.

**Needs** plain use.

**Seen** 2 of 2. The snapshot of an empty directory, the control, is deleted.

**Cause** smbd evidently refuses a folder that has entries before it calls `rmdir`. internal/lab/e2e/mounts/testdata/samba.bash tests only the making.

**Fix** The manual was wrong, and now names the command. SMB removes only an empty folder, on any file system: smbd lists it, and answers before the mount hears of the removal. A snapshot cannot be emptied.

**Test** `samba.bash` checks that the attempt fails, and leaves the snapshot.

**Cost** None.
