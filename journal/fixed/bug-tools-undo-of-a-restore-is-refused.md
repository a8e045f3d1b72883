# The undo that a rollback prints is refused, if the rollback brought back a removed file or directory

**State** Fixed.

**Seen** After a rollback had brought back a removed file or directory, the printed undo said "it did not exist then".

**Cause** The command, the client and the cluster all refused to roll back a name that the snapshot lacks.

**Fix** The cluster now removes such a name, with the usual preview, rights and undo snapshot. The client asks for that only if the snapshot's name
starts with `before-rollback-`, so that a mistyped snapshot with `--yes` removes nothing. A name that is absent on both sides is still refused.

**Test** `TestMounts`, which runs `internal/lab/e2e/mounts/testdata/undo-of-a-return.sh`, as root and as the owner. It fails without the fix, and the
original reproducer passes.

**Cost** None known.

**Attack** A second reader found no way to destroy anything. The cluster judges a removal by the same rights as a replacement, whatever the snapshot's
name, and takes the undo snapshot first. With a forged `before-rollback-` name, the owner could not remove root's tree that was moved in (the end of
the script). A removal that the loss of either crew tears ends with the name gone (`TestARecoveryLeavesNoHalfOfARemovedShot`): the mend removes
it, what is left of the tree goes to `lost+found`, and `status` still names the rollback as stopped. By reading: a `before-recovery-` snapshot is no undo,
so a name that it lacks is refused, and must be removed by hand.
