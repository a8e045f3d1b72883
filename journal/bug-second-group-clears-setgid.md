# A write by a member of a supplementary group clears setgid

**State** Open.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** A file of mode 2664 became 664. ext4 keeps the bit for any member, if the group cannot execute the file.

**Cause** FUSE names only a caller's primary group.

**What is left to try** Reading the other groups from procfs.

**Test** `TestAWriteByAMemberOfItsGroupLeavesAFileSetgid` is expected to fail.
