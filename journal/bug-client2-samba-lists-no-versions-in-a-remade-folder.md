# A file has no Previous Versions once its folder was brought back by a rollback, or removed and made again

**State** Open.

**Known issue** Wrong answer, by plain use: A file has no Previous Versions once its folder has been made again, or brought back by a rollback.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

**Harm** Wrong answer. Windows says that there are no previous versions of a frame that two snapshots hold at that very path.

**Promise** G1, and docs/workstations.md: "Every snapshot that holds a file or a folder is listed", including "those of the folders above". "A previous version of a path has what that path led to then."

**Needs** Plain use: `rm -r render`, and then a rollback or a new render.

**Seen** 3 of 3 runs, in both cases. The control removes only the frame (1 of 1 right). The versions can be opened, if their times are taken from the shot.

**Cause** Samba lists `.snap/_by-time` of the deepest folder. client/by_time.go:47 (`snapshotsByTime`) returns only the snapshots that hold that folder's inode, and the folder has a new one.

**Fix** List the snapshots of all the lineage, which the loop already names. `snapshotByTime` can refuse those that lack the inode, and Samba then finds them higher up.

**Test** `internal/lab/e2e/reproducers/testdata/client2-samba-lists-no-versions-in-a-remade-folder`, which is expected to fail.
