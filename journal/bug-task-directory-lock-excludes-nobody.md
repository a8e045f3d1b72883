# Two pinned tasks on one mount both get a directory's exclusive lock

**State** Partly fixed.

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

**What is left** Two cases still need nodes of their own. A mount in a container knows a task by nothing else. And a live directory with a pinned one, another mount or a named link inside it
must keep those names fixed, since the kernel drops a bind whose name has changed. A directory's node has one parent, so all below it is the task's too.

**Cost** As without `pin`, tasks in one directory wait for each other's changes there.

**What failed** We had `realmfs pin` take these locks in the task's place, on the inodes that everybody else has, through a seccomp listener. That excluded rightly, also across a remount.
An independent tester of the fix (a model) then found that it did more harm, so it was left out:

- After `kill -9` of `realmfs pin`, surviving workers got ENOSYS from every `flock`, on local files too.
- A threaded program that waited for such a lock got EINTR in spite of `SA_RESTART`.
- A removed directory's lock had two holders. A nested pin, and a program whose main thread had ended, got ENOLCK.

**Test** `TestADirectorysLockHoldsBetweenTasks`. `TestReproducers/task-directory-lock-excludes-nobody` now has the pinned directory inside the live one, and is expected to fail.
