# A pinned task read and deleted live files below a directory that was closed to its user

**State** Fixed.

**Kind** Security.

**Found by** An independent tester of the guards of access (a model).

**Seen** Root ran `realmfs pin show@job-1 --live show/shot/render -- setpriv --reuid USER ...`, and `shot` had got mode 700 since the snapshot. She read one live file and deleted another.
The reverse was seen too: she read a snapshot in which a directory above the pinned one had denied her.

**Cause** The live directory is bound inside the snapshot, so only the snapshot's modes guarded the way. Root had passed the live ones, and the snapshot's directories above the pinned one.

**Fix** A directory that stands for several has the permissions that all of them allow (`acl.File.Behind`). The command asks for a view wherever the way differs in owner, mode or ACL,
and the mount puts a view in front of a snapshot that has a closed directory above it.

Two other ways were left. Refusing to start would fail every task of a job after a harmless `chgrp`. A check of each lookup in the mount would have to answer EACCES to the kernel's revalidation, which drops the binds below.

**Test** `TestMounts/pin-users`, which failed without the fix, and `TestBehindAGuardNobodyGetsMoreThanBothAllow`. The latter found that a first version added up the rights of two entries for one group.

**Cost** Such a task starts with a cold cache in the kernel, and those directories show the narrowed mode. One ACL cannot ask for two groups at once, so a user who needs one for the live directory and another for the snapshot's gets EACCES.
Root's pin of an ancestor's snapshot climbs the tree twice more.
