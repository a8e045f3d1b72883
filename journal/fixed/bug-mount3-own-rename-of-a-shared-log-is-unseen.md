# A mount's own rename of a file that another mount writes gives no inotify event

**State** Fixed.

**Found by** An independent tester (a model) of [the fix of raced names](../expected-inodes.md), which had caused it. No release had it.

**Seen** With no fault, a rename, `link` or `unlink` of such a file reached no watcher, had `/proc` call the file deleted, and unmounted a bind on it.

**Cause** Each of those calls got a stand-in whenever another client had the lease, so the kernel dropped the file's dentry.

**Fix** The mount [asks whether the holder answers](bug-mount-raced-rename-makes-a-snapshot-wait.md), and only if it has the file open for writing.

**Cost** The same effects remain while the holder takes over 200 ms, as they always did once a write waited.

**Test** `TestTheRenameOfALogThatTwoMountsWriteKeepsItsDescriptorsPath`.
