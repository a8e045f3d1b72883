# In a container, a root without `CAP_FOWNER` can change a file that it has just lost

**State** Fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** Within a second of another mount's `chown`, its `fchmod` succeeded.

**Cause** The kernel asks nothing before `fchmod`, and the mount [trusted a root](bug-former-owner-can-chmod.md) whose capabilities it cannot see.

**Fix** While the file is open and the kernel may still take root for its owner, the shard checks the owner for an unseen root too. If that has changed, the mount looks in the host's procfs
at those who change this very inode through a descriptor. Without that procfs it refuses, and first hands the new owner to the kernel, which judges a second try rightly.

**What failed** The first fix refused if any root that waited for FUSE lacked the capability. An independent tester of the fix (a model) then had a true root's `chmod` refused 10 times in 10, because of a bystander on another mount.

**Test** `TestAnUnseenRootNeedsItsCapabilityToo`, which was marked before.

**Cost** In a container without the host's procfs, a true root gets EPERM once, if another mount has given away its open file within the last second.

**Not covered** By reading, two races remain, and have no test. A call can pass the kernel's check just before a hand-over, and reach the mount after it.
And no root's removal from a sticky directory is checked again, if the `chown` comes during the call.
