# In a container, a root without `CAP_FOWNER` can change a file that it has just lost

**State** Fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** Within a second of another mount's `chown`, its `fchmod` succeeded. A removal from a sticky directory that races with such a `chown` is not checked again for root either.

**Cause** The kernel asks nothing before `fchmod`, and the mount [trusts a root](../limits/bug-former-owner-can-chmod.md) whose capabilities it cannot see.

**Fix** While the kernel may take root for the owner, the shard checks that for root too. If the owner has changed, the mount [asks the host's procfs](../asking-about-hidden-callers.md).
Unless that shows the capability, the mount hands the new owner over and refuses. The kernel judges the next try, which a call by path gets at once unless the file is open.
In another's sticky directory, root's removal now spares a file that has taken the name since the lookup, unless the capability is seen. That race has no test.

**Test** `TestAnUnseenRootNeedsItsCapabilityToo`.

**Cost** Without the host's procfs, a true root's change to an open file can get EPERM once, within a second of another mount's `chown`.

**What failed** We refused if any root that waited for FUSE lacked the capability. An independent tester of the fix (a model) then had a true root's `chmod`
refused 10 times in 10, because of a bystander on another mount. The kernel now judges whenever it has the new owner.
