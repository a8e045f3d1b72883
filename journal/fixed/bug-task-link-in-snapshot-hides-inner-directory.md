# A directory named through a link shows an outer snapshot's old files

**State** Fixed.

**Found by** An independent tester of pinned tasks and remounts (a model). Line numbers are those of ced2b657.

The snapshot `job` has `lib/current -> v1`. The link has since been switched to `v2`.

    realmfs pin show@job show/lib/current -- cat show/lib/current/plugin

This prints the file of `v1`, and exits with 0 and no remark. So does `--live show/lib/current`. A job that is rendered again with a mended library gets the old one.

**Kind** Wrong answer.

**Promise** N1 (without `@`, all that was confirmed before the task). docs/pin.md: "The innermost directory counts", and "A symbolic link on the way to a named directory, such as `software/current`, keeps its target."

**Needs** Plain use: a link that has changed since an enclosing directory's named snapshot.

**Seen** 2 of 2, in both forms. The control (the snapshot is not above the link) is right.

**Cause** `openDirectory` resolves the argument by the live link, so the bind is made at `lib/v2`. `nest` (internal/pin/layout.go:147) drops every link inside a pinned directory: "The snapshot has its own." That one leads elsewhere.

**Fix** Each link on the way is compared with the pinned directory's snapshot, named or hidden. If they differ, the task gets a view with the link as it was found. A listing gives it that type.

**Test** `TestMounts/pin`: the snapshot has another target, a directory, or nothing.

**Cost** Such a task starts with a cold cache in the kernel.
