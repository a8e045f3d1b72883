# A directory named through a link shows an outer snapshot's old files

**State** Open.

**Found by** An independent tester of pinned tasks and remounts (a model). Line numbers are those of ced2b657.

The snapshot `job` has `lib/current -> v1`. The link has since been switched to `v2`.

    realmfs pin show@job show/lib/current -- cat show/lib/current/plugin

This prints the file of `v1`, and exits with 0 and no remark. So does `--live show/lib/current`. A job that is rendered again with a mended library gets the old one.

**Kind** Wrong answer.

**Promise** N1 (without `@`, all that was confirmed before the task). docs/pin.md: "The innermost directory counts", and "A symbolic link on the way to a named directory, such as `software/current`, keeps its target."

**Needs** Plain use: a link that has changed since an enclosing directory's named snapshot.

**Seen** 2 of 2, in both forms. The control (the snapshot is not above the link) is right.

**Cause** `openDirectory` resolves the argument by the live link, so the bind is made at `lib/v2`. `nest` (internal/pin/layout.go:147) drops every link inside a pinned directory: "The snapshot has its own." That one leads elsewhere.

**Proposed fix** Keep the link as a view's entry where the snapshot's differs or is missing, or refuse the command with 125. Not tried. Comparing only for named snapshots would pass, but by the code a hidden pin has the same fault if the link is switched between the walk and the pin.

**Test** `TestReproducers/task-link-in-snapshot-hides-inner-directory`, which is expected to fail.
