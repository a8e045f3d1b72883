# With `realmfs pin --live`, a user changes and deletes files of a read-only volume

**State** Fixed.

**Found by** An independent tester of the guards of access (a model). Line numbers are those of ced2b657.

**Kind** security.

**Promise** N4 (a pin gives nobody more rights; docs/pin.md). T20 and internal/mount/access.go:41 guard this same layout for other commands.

**Needs** a mount namespace with two binds of one mount, as a container has: `assets` read-only, and `out` writable. Neither covers the other, and the whole mount is out of reach. An ordinary user, whom the files' modes allow to write, can run `realmfs pin`.

**Seen** 2 of 2 runs. Under `pin --live assets`, `/proc/self/mountinfo` names the view, `.realmfs-tasks-X-UID/NAME`. Through that name below `out` she overwrote one file of `assets` and deleted another. The control, without `--live`, was right.

**Cause** internal/mount/views.go:86 answers a gate's name in every directory, and `tasks.source` serves all of a user's views in each gate. The kernel then applies the flags of the wrong bind. `NewView` (internal/mount/control_tasks.go:80) makes a live view of a directory that was opened through a read-only bind. By reading, the ioctls need no namespace, so forbidding `unshare` would not help.

**Fix** A gate shows a source only if it lies in a directory by which the kernel had reached that source's directory. So the kernel applies the flags of a bind that leads there anyway, `noexec` too.
A view also stays in the first gate that shows it, so its name is of no use in a writable bind above a read-only one.

A program that sends the ioctls itself can still choose that upper gate. It then passes a mount that covers a part of a directory, which docs/security.md says not to rely on.

**What was rejected** A proof that the directory is writable. The last release's `realmfs pin` sends none, and must work with a new mount.

**Test** `TestMounts/pin-users`, with the writable volume beside the other and above it.

**Cost** None.
