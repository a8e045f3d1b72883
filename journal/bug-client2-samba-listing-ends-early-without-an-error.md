# Through Samba, a listing ends early with no error during a rollback or a snapshot's deletion

**State** Open.

**Known issue** Wrong answer, by plain use: Through Samba, a listing of over 512 names can end early with no error, during a rollback or a snapshot's deletion.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

**Harm** Wrong answer. A workstation is told that a folder has 512 frames, though it had 3,000 before the rollback and has 3,000 after it. A copy of that folder succeeds with a part.

**Promise** S35 (nobody sees half of a rollback; a listing under way gets ESTALE), and S64 (a listing of a deleted snapshot "never just ends early"). docs/workstations.md makes no exception.

**Needs** Plain use: a folder of over 512 names is being listed while a rollback changes any name in it, or while its snapshot is deleted or expires.

**Seen** 3 of 3 runs (two of this repro), in both cases. The control lists 3,000 (1 of 1), as do listings beside plain creates, removals and a remount.

**Cause** The mount answers the next `readdir` with ESTALE (internal/mount/dir.go:71 and :87). Samba 4.17 takes any NULL from `readdir` for the end, and answers STATUS_NO_MORE_FILES.

**Fix** Let a listing that has begun be finished from one state. A live one can go on in the undo snapshot, which holds the state before the rollback. For both kinds, a mount option for gateways could fetch all names before the first answer.

`smb2.py` is a small SMB client, since `smbclient` cannot pause in a listing.

**Test** `internal/lab/e2e/reproducers/testdata/client2-samba-listing-ends-early-without-an-error`, which is expected to fail.
