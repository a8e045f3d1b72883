# For ten seconds after an ACL is removed, a caller that the mount cannot trace reads a made-up one

**State** Open.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** `getxattr` gave an ACL that repeats the mode, and not ENODATA. By reading, a check in the instant in which a file gets or loses its first ACL can also take the mask for the group's rights.

**Cause** The kernel gets the mode and the ACL in [two requests](acls.md). The made-up ACL keeps it from judging by an old mask, and only procfs tells its request from a program's.

**What is left to try** Ending that time as soon as the new mode has been [handed over](handing-over-permissions.md).

**Test** `TestAnUnseenCallerReadsNoACLAfterItsRemoval` is expected to fail.
