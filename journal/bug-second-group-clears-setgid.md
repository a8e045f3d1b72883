# A write by a member of a supplementary group clears setgid

**State** Partly fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** A file of mode 2664 became 664. ext4 keeps the bit for any member, if the group cannot execute the file.

**Cause** FUSE names only a caller's primary group.

**Fix** For a setgid file of another group than the caller's first, the mount reads the others from procfs.
A mount in a container [asks the host's](asking-about-hidden-callers.md).

**What is left** A mount without any procfs gets the same request from a member and from a stranger, and must clear the bit for the stranger. It clears it for both, which is the safe side.
A second reader (a model) found that this is no proof: whoever could open another's file of mode 2664 for writing, with no ACL, is a member or is capable. That is left to try.

**Test** `TestAWriteByAMemberOfItsGroupLeavesAFileSetgid` and `TestAWriteByAnUnseenMemberOfItsGroupLeavesAFileSetgid`. `TestAWriteByAMemberLeavesAFileSetgidWithoutAnyProcfs` is expected to fail.

**Cost** A read in procfs for each write to such a file, and in a container one for each of the host's threads.
