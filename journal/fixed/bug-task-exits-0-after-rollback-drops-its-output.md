# `realmfs pin` exits with 0 though a rollback has discarded its redirected output

**State** Fixed.

**Found by** An independent tester of pinned tasks and remounts (a model). Line numbers are those of ced2b657.

A task runs as `realmfs pin /farm/assets -- render >/farm/shot/frame`. A rollback of `shot` discards a write that the command had made. The write is neither in the file nor in the undo snapshot. `realmfs pin` says nothing, and exits with 0. With `--live /farm/shot` added, the same run exits with 125.

**Kind** Wrong answer: a lost write is reported as confirmed.

**Promise** N3. docs/pin.md: 0 means that "all that its processes wrote through the named directories' mounts is confirmed". Its later sentence on rollbacks speaks only of `--live` directories, and N3 has no such limit.

**Needs** Output through an inherited descriptor, outside the `--live` directories, and a rollback while the mount is paused. That the rollback discards the write is a known limit. The exit status is the bug.

**Seen** 2 of 2. The control (no rollback) is right.

**Cause** `failTasksWriting` (internal/mount/tasks.go:190) chooses tasks only by the directories above the file. `overtake` (client/restore.go:247) has the discarded change's authors, and does not pass them on. A fence does use them.

**Fix** The client fails the tasks that made a discarded change, or that have the file mapped. A write that is refused with ESTALE fails its task too, since a program may ignore that.
The mount cannot see a hidden caller, or who stores through an inherited descriptor. So `realmfs pin` names the files that it inherits for writing, and they count as the live directories do (internal/pin/outputs.go).
It syncs those of a mount in which no directory is named.

**What was rejected** Counting every loss of unknown origin against all tasks, as a fence does. On a mount in a container, any rollback would fail unrelated tasks.

**Test** `TestHowAPinnedTaskEnds/rollback`: a discarded write, a mapped one, a refused one, and one in another mount.

**Cost** Such a task can change nothing more, as after a fence. Tasks that share an inherited log all fail if a rollback discards writes to it.
