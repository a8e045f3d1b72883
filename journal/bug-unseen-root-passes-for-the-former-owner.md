# In a container, a root without `CAP_FOWNER` can change a file that it has just lost

**State** Partly fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** Within a second of another mount's `chown`, its `fchmod` succeeded. A removal from a sticky directory that races with such a `chown` is not checked again for root either.

**Cause** The kernel asks nothing before `fchmod`, and the mount [trusts a root](bug-former-owner-can-chmod.md) whose capabilities it cannot see.

**Fix** The shard now checks a hidden root too. If that is not the owner, the mount searches the host's procfs, and refuses if any root that waits for FUSE lacks the capability.

**What is left to try** Without `--host-proc`, root is still trusted. ESTALE would have the kernel judge a call by path again, but would fail a true root's `fchmod` or `futimens`, as in `cp -p`. The sticky directory is unchanged.

**Test** `TestAnUnseenRootNeedsItsCapabilityToo`. `TestAnUnseenRootNeedsItsCapabilityWithoutTheHostsProcfs` is expected to fail.

**Cost** One search at root's first change of a file that another mount has given away. It gives a false EPERM if a root without the capability waits for FUSE just then.
