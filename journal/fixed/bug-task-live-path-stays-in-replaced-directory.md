# Below `--live`, paths stay in a replaced directory, and frames are saved there

**State** Fixed.

**Found by** An independent tester of pinned tasks and remounts (a model). Line numbers are those of ced2b657.

A task runs as `realmfs pin /farm/shot/assets --live /farm`, the form that docs/pin.md suggests for moving a pipeline over. Another mount renames `shot` to `shot.trash`, and puts a new `shot` in its place. For the rest of the task, the absolute path `/farm/shot/status` reads the old file, and `/farm/shot/render/frame.1001` is saved in `shot.trash`. The task exits with 0. `shot` was never named.

**Kind** Wrong answer. The output goes when `shot.trash` is removed.

**Promise** S7. docs/pin.md: `--live` shows "the live tree, as without `pin`", and such a command "leaves all but the software live".

**Needs** Plain use: a pinned directory at least two levels below a live one, and a rename of a directory between them.

**Seen** 2 of 2. The control (the pinned directory is elsewhere) is right.

**Cause** Each directory on the way to a mount point is a view's entry. `lookupForTask` (internal/mount/views.go:108) binds it to the live inode of its first lookup, and `enterFixed` (views.go:120-132) gives that node for ever.

**Fix** Each use of a live directory in a view first checks that its path still leads there (internal/mount/view_places.go). If not, the call gets ESTALE, and the task fails.
That covers the `--live` directory itself, which had the same fault. Passing through to a pinned directory is no use, so a publish by renaming fails no task that only reads its pin.
If the replaced directory is pinned, the task may go on reading the live one inside it, and fails at its first change.

**What was rejected** Finding the backing anew by name. One node stands both for the path and for a working directory, so relative paths would then lead into the wrong tree. A new node would lose the binds below it.

**Test** `TestMounts/pin`, seven cases.

**Cost** A name in such a directory costs the lookups of its path, as it does without `pin`, and a change of one costs them twice. `--kernel-cache` keeps no name there.
A task whose working directory is a `--live` one fails if that is moved, where a program without `pin` would go on in it.
