# The undo that a rollback prints is refused, if the rollback brought back a removed file or directory

**State** Fixed.

**Seen** After a rollback had brought back a removed file or directory, the printed undo said "it did not exist then".

**Cause** The command, the client and the cluster all refused to roll back a name that the snapshot lacks.

**Fix** The cluster now removes such a name, with the usual preview, rights and undo snapshot. The client asks for that only if the snapshot's name
starts with `before-rollback-`, so that a mistyped snapshot with `--yes` removes nothing. A name that is absent on both sides is still refused.

**Test** `TestMounts`, which runs `internal/e2e/mounts/testdata/undo-of-a-return.sh`, as root and as the owner. It fails without the fix, and the
original reproducer passes.

**Cost** None known.

**Attack** Not attacked yet.
