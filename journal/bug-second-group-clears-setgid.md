# A write by a member of a supplementary group clears setgid

**State** Partly fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** A file of mode 2664 became 664. ext4 keeps the bit for any member, if the group cannot execute the file.

**Cause** FUSE names only a caller's primary group.

**Fix** For a setgid file of another group than the caller's first, the mount reads the others from procfs.

**What is left to try** A mount in a container sees no groups, and clears the bit, which is the safe side. It could search the host's procfs, but would have to at each write.

**Test** `TestAWriteByAMemberOfItsGroupLeavesAFileSetgid`. `TestAWriteByAnUnseenMemberOfItsGroupLeavesAFileSetgid` is expected to fail.

**Cost** A read in procfs for each write to such a file.
