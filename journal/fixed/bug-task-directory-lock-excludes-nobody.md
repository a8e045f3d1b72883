# Two pinned tasks on one mount both get a directory's exclusive lock

**State** Fixed.

**Found by** An independent tester of pinned tasks and remounts (a model). Line numbers are those of ced2b657.

Two tasks on one node each add 1 to a counter three times, under `flock DIR`. Without `realmfs pin` the result is 6. Under `realmfs pin --live DIR` it is 3, and both exit with 0. So putting the documented wrapper in front of a working pipeline switches such locks off in silence.

**Kind** Wrong answer, with lost updates.

**Promise** docs/semantics.md: "Locks on directories hold only within one mount" (the scope of S15). docs/pin.md: `--live` shows "the live tree, as without `pin`".

**Needs** Plain use: `flock` on a directory at or below a `--live` one.

**Seen** 2 of 2. `flock -n` also succeeds beside a holder. The control (no `realmfs pin`) is right.

**Cause** The kernel keeps a FUSE directory's locks by itself, on its inode. Every live directory is bound from a view of its own task (internal/pin/layout.go:194), so each task has other nodes for all directories, and so other inodes. By the code, a task and a program outside it miss each other too.

**Fix** FUSE sends no request for these locks, so only shared nodes mend it. `realmfs pin` now covers a live view with the real directory (`internal/mount/covered_views.go`).
The mount knows the task by its processes, also to check that the path still leads there. It knows those that outlive a killed `realmfs pin` by their tables of mounts.
An independent tester of the fix (a model) found it right in 10 cases of locks, and 160 of moved or replaced directories.

**What was left** Two cases still needed nodes of their own. A mount in a container knows a task by nothing else. And a live directory with a pinned one, another mount or a named link inside it
must keep those names fixed, since the kernel drops a bind whose name has changed. A directory's node has one parent, so all below it is the task's too.

**Cost** As without `pin`, tasks in one directory wait for each other's changes there.

**What failed** We had `realmfs pin` take these locks in the task's place, on the inodes that everybody else has, through a seccomp listener. That excluded rightly, also across a remount.
An independent tester of the fix (a model) then found that it did more harm, so it was left out:

- After `kill -9` of `realmfs pin`, surviving workers got ENOSYS from every `flock`, on local files too.
- A threaded program that waited for such a lock got EINTR in spite of `SA_RESTART`.
- A removed directory's lock had two holders. A nested pin, and a program whose main thread had ended, got ENOLCK.

**The rest is now an error** In a task that has directories of its own, [a listener](../task-listener.md) answers their `flock` with ENOLCK, and leaves every other lock to the kernel.
So such a task can no longer lock a directory even against its own processes. It can lock a file.

**Tests** `TestADirectorysLockHoldsBetweenTasks` and `TestATaskIsRefusedTheLockOfADirectoryThatOnlyItHas`.

## The argument for a limit

The fact that a fix needs is that a program is calling `flock` on the directory, and the mount cannot have it. With `--trace`, a `flock` of a file shows a `SETLKW`, and that of a directory shows no request at all (Linux 7.3).
So the mount can neither take the lock elsewhere, nor make the call wait or fail. The case of containers ended with [their mode](../one-way-to-see-callers.md).

| Without that fact | Why not |
|---|---|
| One kernel inode for both tasks | A directory's inode has one dentry, and so one set of names. The two tasks need different ones. |
| Refuse or delay the open of a second inode | Every `ls` and `find` there opens it, so two tasks could not list their output directory at once. |
| Do so only while `/proc/locks` shows a holder | Two programs can both open first, and lock afterwards. And a holder that waits for a task which lists the directory would wait for ever. |
| Take the call by seccomp | Built and removed, as above. |

**Second reader** A model did not agree. FUSE has no `flock` for directories, but `realmfs pin` starts these programs, and has had the fact by seccomp.
What sank that design was false errors, and one case of a removed directory. A listener that only gives ENOLCK, for a directory of the task's own, would turn exactly this case into an error.
That is the fix above.
