# On a container's mount, a bystander made reads fail in a removed directory

**State** Fixed.

**Found by** An independent tester of the connectors (a model). It was in no release.

**Seen** `cat ../f` gave ENOENT after 2 s, while a `mkdir` of the same user waited on another FUSE mount.

**Cause** [A change is refused there](bug-mount-dotdot-acts-in-old-parent.md), and the mount could not tell which of the two was asking.

**Fix** A thread counts as changing something there only if it has that directory as its working directory, or by a descriptor. A change by way of another process's link in procfs is therefore not refused.

Another tester (a model) found that a shell's background job has that directory too. So the mount also reads how the change's paths begin, and passes over absolute ones.
A read that meets the same user's change by a relative path there can still be refused with it.

## How it ended

A mount now [refuses callers outside its pid namespace](../one-way-to-see-callers.md), so the modes above are gone. The mount looks at the caller's own call, and at no bystander's.

**Test** `TestAChangeElsewhereFailsNoReadInARemovedDirectory`. `TestMounts/unseen-callers` has the refusal.
