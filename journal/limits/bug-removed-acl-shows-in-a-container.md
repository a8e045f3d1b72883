# For ten seconds after an ACL is removed, a caller that the mount cannot trace reads a made-up one

**State** A limit. It is fixed for root's mounts.

**Known issue** Wrong answer, by plain use: For 10 s after an ACL is removed, a user's mount under Yama shows one that repeats the mode.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** `getxattr` gave an ACL that repeats the mode, and not ENODATA. By reading, a check in the instant in which a file gets or loses its first ACL can also take the mask for the group's rights.

**Cause** The kernel gets the mode and the ACL in [two requests](../acls.md). The made-up ACL keeps it from judging by an old mask, and only procfs tells its request from a program's.

**Fix** No ACL is made up unless an old mask gave more than the present mode does. A mount in a container [asks the host's procfs](../asking-about-hidden-callers.md) whether the call is `getxattr`.

**What was left** A mount that sees no system call, or cannot tell the caller from a stalled thread with the same ids. The kernel sends one and the same request for `getxattr` and for a check, and a check has read the mode before it asks.
ENODATA would let a check that began before the removal take the old mask for the group's rights. A wait or a hand-over does not reach the mode that it has read, and an error would fail every check.
The made-up ACL grants nothing. A second reader (a model) found that this is no proof: ENODATA is safe for the file's owner, whose check never reads the ACL. The owner now gets that, if the file has had no other. The kernel may keep neither answer, since each is right only for its caller.
What is left is the case of the argument: a caller who is not the owner, as the marked test's now is.
Another reader (a model) does not accept that either: ENODATA is safe for ids that sent no `GETATTR` for the node before the removal. That is left to try.

## How it ended

A mount now [refuses callers outside its pid namespace](../one-way-to-see-callers.md), so the modes above are gone. Root's mount sees whether the call is `getxattr`. A user's mount under Yama does not, which S46 now admits.

**Test** `TestAContainersProgramsHaveTheirOwnGroupsAndCapabilities`. `TestMounts/unseen-callers` has the refusal.

**Second reader** A model saw the made-up ACL on an untraced mount, so this is no fix there. It is a limit: a check and a `getxattr` send the same request, and ENODATA could let the check grant too much.
Sparing the ids that have sent no `GETATTR` would narrow the case, but `ls -l` sends one.
