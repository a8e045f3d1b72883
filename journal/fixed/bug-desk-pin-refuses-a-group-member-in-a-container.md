# On a container's mount, a task that root pins for a group's member is refused its show

**State** Fixed.

**Found by** An independent tester (a model).

**Seen** The task had a live directory inside a pinned show, whose mode had changed since the snapshot. Its user could pass both by a supplementary group, and got EACCES. ced2b657 checked only the snapshot's mode.

**Cause** `passesGuards` knew only a hidden caller's first group.

**Fix** It asks the host's procfs for the others.

**Cost** One search of the host's threads for each such directory of a task. After it, all the task's processes with that user and first group pass.

**What was left** Without the host's procfs the mount cannot learn the groups, and refuses.

## How it ended

A mount now [refuses callers outside its pid namespace](../one-way-to-see-callers.md), so the modes above are gone. The mount reads every caller's groups.

**Test** `TestAContainersTaskPassesAChangedDirectoryByItsOtherGroups`. `TestMounts/unseen-callers` has the refusal.
