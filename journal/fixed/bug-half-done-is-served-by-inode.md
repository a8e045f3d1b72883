# Half of a rollback was served to whoever reached it by inode

**State** Fixed.

**Kind** Wrong answers.

**Breaks** S35, O22.

**Found by** The developers listed it as a cost of [the renaming](bug-raft-half-done-rollback-is-served.md). An independent reviewer (a model) judged that it has a fix.

**Seen** In the simulation. A recovery renamed a shot `NAME.half-done-ERA`. A client whose credential was limited to that shot went on listing it.

**Cause** The renaming closes the old path. A credential, a working directory and a bind mount name the inode.

**Fix** A subtree that is at or below such a name counts as gone for the credential, which gets ESTALE, until an operator renames it back (`internal/meta/shard/set_aside.go`). The name is the only state, so nothing else must be cleared.

**Test** `TestACredentialThatIsLimitedToWhatIsHalfDoneIsNotServed` in `internal/lab/sim/lost_rollback_test.go`, which failed without the fix.

**Cost** Each request of a limited credential climbs from its subtrees to the root, in the shard's cache. After a recovery, a directory that a user has named so, with a large number, is closed to such a credential too.

**Second fix** A shard cannot tell a working directory from an operator who came by the new name, but a mount can: it gives the kernel a new node for each name of a directory.
After a recovery it climbs once from each directory's node that is used. If it meets such a name, and the kernel has not come by that, the call gets ESTALE (`internal/mount/set_aside.go`). No tags were needed.
The first use of a directory after a recovery therefore needs the shards of its ancestors. `TestAWorkingDirectoryInWhatIsHalfDoneIsNotServed` in `internal/lab/e2e` fails without it.

**Third fix** The library's `Node` is a plain number, but a client knows whether it has looked up the new name. One that has lived through a recovery gives ESTALE for lookups, listings and reads below such a name until it has (`client/set_aside.go`).
A file that was open before the recovery gets that even then, and a mount checks its open listings like its working directories. Pages that a mapping has already are not taken away.
`TestAHolderOfWhatIsHalfDoneIsNotServed` has lost its mark, and the mount's test also holds a file and a listing. Such a client, and a remounted one after any recovery, climbs once from each directory that it uses.

The test failed once [open directories followed renames](../limits/bug-fix-remote-rename-drops-directory-lock.md), since a lookup of the new name then took the old node along. They now follow no such name.

**A failed run** Seed 2 of `TestRecoveries` showed that the first fix refused a client that had found the new name by a listing. That now counts as a lookup does.

**Its tester** found that after a remount, a file that had been opened by the new name gave ESTALE, and any open file waited for its ancestors' crews. After a takeover, a file of the present era is no longer checked.
Its two scripts are in `internal/lab/e2e/reproducers/testdata/fixed`.
