# A pinned task read and deleted live files below a directory that was closed to its user

**State** Fixed.

**Kind** Security.

**Found by** An independent tester of the guards of access (a model).

**Seen** Root ran `realmfs pin show@job-1 --live show/shot/render -- setpriv --reuid USER ...`, and `shot` had got mode 700 since the snapshot. She read one live file and deleted another.
The reverse was seen too: she read a snapshot in which a directory above the pinned one had denied her.

**Cause** The live directory is bound inside the snapshot, so only the snapshot's modes guarded the way. Root had passed the live ones, and the snapshot's directories above the pinned one.

**Fix** The mount judges the directories that such a one stands for (internal/mount/view_guards.go). The kernel may keep none of its attributes, so it asks before each check of permissions, and a caller who would not pass gets EACCES.
Root's command asks for a view wherever the way differs in owner, mode or ACL, and the mount puts a view in front of a snapshot that has a closed directory above it.

**What failed** The first fix gave the directory one ACL that allowed only what all of them do. Its tester found that this shuts out users who may pass, after any `chown` or `setfacl`:
an entry for a user overrides her groups, and the mount cannot know those beforehand. Its own test had demanded only that nobody gets too much.

Two other ways were left untried. Refusing to start would fail every task of a job after a harmless `chgrp`. A check of each lookup would have to answer EACCES to the kernel's revalidation, which drops the binds below.

**Test** `TestMounts/pin-users`, which failed without the fix.

**Cost** Such a task starts with a cold cache in the kernel, and each walk through such a directory costs a request. A mount that cannot see its caller knows only her first group, and refuses her if that is not enough.
Root's pin of an ancestor's snapshot climbs the tree twice more. While a task runs behind such a closed directory, `remount` cannot go back to a release that would drop the guard.

**Its tester** ran 1,383 pinned tasks under random owners, modes and ACLs on the first fix, and nobody got in wrongly.
