# A SIGTERM during a remount kills the mount, and others wait 30 s for its files and locks

**State** Open.

**Known issue** Hang or false error, by a race: A SIGTERM during a remount kills the mount, and others wait 30 s for its files.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

**Harm** Hang of 30 s for other machines. A dead mount point is left, and unsaved mapped writes get no last commit.

**Promise** S58: the files of a mount that gets SIGTERM can be rewritten elsewhere at once, "also while it is busy". S70.

**Needs** Plain use, and a race of some milliseconds: a shutdown or a rented node's notice during `realmfs remount`. journal/remount.md:87 admits it. The manual and the known issues do not.

**Seen** 2 of 2 runs, within two tries each, and once in 8 unaimed tries. The control sends SIGTERM with no remount (31 of 31 right).

**Cause** `handover.Exec` (internal/mount/handover/handover.go) resets the handlers, and the new program installs its own only after it has started.

**Fix** Keep the signal pending across the `exec`, in a way that the Go runtime does not undo at its start. Or have the guard, which outlives the mount, end the session that the session file names.

**Test** `internal/lab/e2e/reproducers/testdata/client2-sigterm-during-a-remount-keeps-the-session`, which is expected to fail.
