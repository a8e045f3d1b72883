# A take is safe though its tasks could not read a texture

**State** Fixed.

**Seen** A strict task did not fail if an input's mode or ACL kept its user out. If the renderer went on without that file, the take was safe.

**Found by** An [independent check](../check-of-takes-and-verdicts.md) (a model).

**Cause** The kernel checks permissions itself, and never sends the open. The mount sees at most a request for the file's attributes, which `ls -l` makes too.

**Fix** The mount makes the kernel's check itself at that request, and fails the task unless the caller is seen to be in a call that does not read.

**Wrong guess** We thought that no request would come in a snapshot, where the kernel keeps attributes for good. So we let it keep no pinned name that could be closed to a task.
In root's tasks that took a warm open in a tree of mode 0750 from about 40 µs to 430 (one run, on 4 busy cores). The test passed without it: before it refuses, the kernel always asks again. That code is gone.

| Other option | Why not |
|---|---|
| Show a wider mode, and judge the open in the mount | The kernel's inode is shared, so `stat` would lie and other users could pass by it. |
| Check whole inputs at `take begin` | It needs the tasks' user, and refuses any tree with one private file. |

**Cost** A request does not show whether its call ends at a directory or goes through it. So `ls -l` beside a directory that the user may not enter can fail a strict task, and so can reading through one that she may not list.
A mount that cannot see calls can fail it for a `stat` of an unreadable file too. In a live tree that only a group may read, each step of a strict task's paths may read its groups from procfs.

**Test** `TestATakeIsNotSafeWithoutAnUnreadableTexture`, and the same `OnAnUntracedMount`.
