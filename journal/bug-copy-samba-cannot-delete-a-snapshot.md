# A workstation cannot delete a snapshot that holds anything

**State** Open.

**Found by** An independent tester of copies and gateways (a model). Line numbers are those of ced2b657.

`rmdir shot/.snap/monday` through Samba gives NT_STATUS_DIRECTORY_NOT_EMPTY.

**Kind** other broken promise.

**Promise** docs/workstations.md, Previous Versions: removing a folder in `.snap` deletes that snapshot.

**Needs** plain use.

**Seen** 2 of 2. The snapshot of an empty directory, the control, is deleted.

**Cause** smbd evidently refuses a folder that has entries before it calls `rmdir`. internal/lab/e2e/mounts/testdata/samba.bash tests only the making.

**Proposed fix** (not tried): correct the document, which the script accepts, and name the command or the console instead.

**Test** `TestReproducers/copy-samba-cannot-delete-a-snapshot`, which is expected to fail.
