# A refused program unmounted what a container had mounted inside its own mount

**State** Fixed.

**Found by** [A check of the rule on callers](../check-of-pages-and-callers.md) (a model). No release had it.

**Seen** On Linux 6.1, a `stat` from outside the mount's pid namespace got EACCES. A tmpfs that was mounted below that directory was then gone, and the container's programs saw the directory under it. Linux 7.3 keeps it.

**Cause** That kernel takes a refused lookup of a name that it knows for the end of the name, and detaches all mounts below it.

**Fix** An outsider's lookup of a live directory that the kernel knows gets the same node, without attributes. Any use of it needs those, and that request gets EACCES.
The kernel also keeps a name after EINTR and ENOMEM, but programs repeat the one for ever, and the other misleads.

**What stayed** A file that was bound over a file in the mount's top was still detached. Files had been left out, since their sizes have rules of their own.
A second reader (a model) found that no limit: ext4 detaches nothing, and the mount knows the node. `.snap` and the directories of snapshots were refused too.

## How it ended

Every name that the kernel knows now keeps its node. The fear for sizes was needless: the kernel is made to discard the attributes, as in the mount's own lookups of a file.

A symbolic link is the exception. The kernel would follow its cached target with no further request, so the outsider could get an old answer. That lookup gives ENOMEM, which keeps the name.
It misleads, but the mount's log has the reason. Dropping the cached target instead would race with a program inside that reads it again.

**Test** `TestMounts/unseen-callers`, also under `scripts/old-kernel`, where it fails without the fix.

**Second reader** A model accepts ENOMEM at a link: it is still a refusal, and the log says why.
