# In a container, a root without `CAP_FOWNER` can change a file that it has just lost

**State** Open.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** Within a second of another mount's `chown`, its `fchmod` succeeded. A removal from a sticky directory that races with such a `chown` is not checked again for root either.

**Cause** The kernel asks nothing before `fchmod`, and the mount [trusts a root](bug-former-owner-can-chmod.md) whose capabilities it cannot see.

**What is left to try** Looking in the host's procfs, or refusing to mount in a private pid namespace unless a flag accepts that.

**Test** `TestAnUnseenRootNeedsItsCapabilityToo` is expected to fail.

**What failed** We searched the host's procfs, and refused if any root that waited for FUSE lacked the capability. An independent tester of the fix (a model) then had a true root's `chmod`
refused 10 times in 10, because of a bystander on another mount. It was undone. Counting only callers that change this very inode has not been tried.
