# A write by a member of a supplementary group clears setgid

**State** Fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** A file of mode 2664 became 664. ext4 keeps the bit for any member, if the group cannot execute the file.

**Cause** FUSE names only a caller's primary group.

**Fix** For a setgid file of another group than the caller's first, the mount reads the others from procfs.
A mount in a container [asks the host's](../asking-about-hidden-callers.md).

**What was left** A mount without any procfs gets the same request from a member and from a stranger, and must clear the bit for the stranger. It clears it for both, which is the safe side.
A second reader (a model) found that this is no proof: whoever could open another's file of mode 2664 for writing, with no ACL, is a member or is capable.

**Why that does not help** The marked test's two writers inherit root's descriptor, and have the same user and first group. They open nothing, and their `WRITE`s differ in no field, but ext4 keeps the bit for one and clears it for the other.
The same holds for a file's owner, and for a stranger with `CAP_DAC_OVERRIDE`, whose opens look like a member's. The kernel judges membership only before a write through its page cache, which these are not.
A second reader (a model) accepts this only for a descriptor that is already direct. A file that is setgid at its open could be opened cached, which is left to try.

**Second fix** With the host's procfs, the test lost the bit about once in 48 runs side by side. A member and a stranger with the same ids wrote different files at once, each mount waited for the other's caller to move on, and both gave up.
A thread is now ruled out as a writer if it writes another file, or is in a call that writes none. One that sleeps in FUSE is no longer ruled out for the processor time that it took to get there.
`TestAnUnseenMemberIsToldFromAStrangerWhoWritesElsewhere` forces that meeting.

**Cost** A read in procfs for each write to such a file, and in a container one for each of the host's threads.

## How it ended

A mount now [refuses callers outside its pid namespace](../one-way-to-see-callers.md), so the modes above are gone. The mount reads every writer's groups.

**Test** `TestAWriteByAMemberOfItsGroupLeavesAFileSetgid` and `TestAContainersProgramsHaveTheirOwnGroupsAndCapabilities`. `TestMounts/unseen-callers` has the refusal.
