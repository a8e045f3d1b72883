# With `realmfs pin --live`, a user changes and deletes files of a read-only volume

**State** Open.

**Found by** An independent tester of the guards of access (a model). Line numbers are those of ced2b657.


**Kind** security.

**Promise** N4 (a pin gives nobody more rights; docs/pin.md). T20 and internal/mount/access.go:41 guard this same layout for other commands.

**Needs** a mount namespace with two binds of one mount, as a container has: `assets` read-only, and `out` writable. Neither covers the other, and the whole mount is out of reach. An ordinary user, whom the files' modes allow to write, can run `realmfs pin`.

**Seen** 2 of 2 runs. Under `pin --live assets`, `/proc/self/mountinfo` names the view, `.realmfs-tasks-X-UID/NAME`. Through that name below `out` she overwrote one file of `assets` and deleted another. The control, without `--live`, was right.

**Cause** internal/mount/views.go:86 answers a gate's name in every directory, and `tasks.source` serves all of a user's views in each gate. The kernel then applies the flags of the wrong bind. `NewView` (internal/mount/control_tasks.go:80) makes a live view of a directory that was opened through a read-only bind. By reading, the ioctls need no namespace, so forbidding `unshare` would not help.

**Proposed fix** (not tried): serve a live view only in a gate of the bind that it came from, or make it give EROFS unless its directory was proved writable (`UseProof`). A refusal in the command alone, or hiding the name, would pass the script and leave the bug. `noexec` can probably be passed likewise.

**Test** `TestReproducers/access-pin-writes-to-a-read-only-volume`, which is expected to fail.
