# Below `--live`, paths stay in a replaced directory, and frames are saved there

**State** Open.

**Found by** An independent tester of pinned tasks and remounts (a model). Line numbers are those of ced2b657.

A task runs as `realmfs pin /farm/shot/assets --live /farm`, the form that docs/pin.md suggests for moving a pipeline over. Another mount renames `shot` to `shot.trash`, and puts a new `shot` in its place. For the rest of the task, the absolute path `/farm/shot/status` reads the old file, and `/farm/shot/render/frame.1001` is saved in `shot.trash`. The task exits with 0. `shot` was never named.

**Kind** Wrong answer. The output goes when `shot.trash` is removed.

**Promise** S7. docs/pin.md: `--live` shows "the live tree, as without `pin`", and such a command "leaves all but the software live".

**Needs** Plain use: a pinned directory at least two levels below a live one, and a rename of a directory between them.

**Seen** 2 of 2. The control (the pinned directory is elsewhere) is right.

**Cause** Each directory on the way to a mount point is a view's entry. `lookupForTask` (internal/mount/views.go:108) binds it to the live inode of its first lookup, and `enterFixed` (views.go:120-132) gives that node for ever.

**Proposed fix** Keep the node, so that the binds stay, but find its backing anew by name at each request. Or give ESTALE and fail the task once the name leads elsewhere. Not tried. Failing the task only at its end would pass, and leave the old reads and misplaced writes.

**Test** `TestReproducers/task-live-path-stays-in-replaced-directory`, which is expected to fail.
