# Half of a rollback was served to whoever reached it by inode

**State** Partly fixed: for credentials that are limited to it, but not for a program with a wider one that holds the directory.

**Kind** Wrong answers.

**Breaks** S35, O22.

**Found by** The developers listed it as a cost of [the renaming](bug-raft-half-done-rollback-is-served.md). An independent reviewer (a model) judged that it has a fix.

**Seen** In the simulation. A recovery renamed a shot `NAME.half-done-ERA`. A client whose credential was limited to that shot went on listing it.

**Cause** The renaming closes the old path. A credential, a working directory and a bind mount name the inode.

**Fix** A subtree that is at or below such a name counts as gone for the credential, which gets ESTALE, until an operator renames it back (`internal/meta/shard/set_aside.go`). The name is the only state, so nothing else must be cleared.

**Test** `TestACredentialThatIsLimitedToWhatIsHalfDoneIsNotServed` in `internal/lab/sim/lost_rollback_test.go`, which failed without the fix.

**Cost** Each request of a limited credential climbs from its subtrees to the root, in the shard's cache. After a recovery, a directory that a user has named so, with a large number, is closed to such a credential too.

**What is left** A working directory or a bind mount from before the recovery still reads the half, if its credential covers more. A shard cannot tell it from an operator who came by the new name.
The directories would need new tags, and mounts would have to keep the tag of each that they hold. That was not tried. `TestAHolderOfWhatIsHalfDoneIsNotServed` shows it, and is marked.
