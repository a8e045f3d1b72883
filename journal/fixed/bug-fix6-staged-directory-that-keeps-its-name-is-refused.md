# A directory that left a staging directory under its own name was refused for another shot's pass

**State** Fixed.

**Found by** An independent tester of [another fix](bug-fix-emptied-pass-is-forgotten.md) (a model). It was in no release.

**Cause** A new name that contains the old one counts as putting aside, so the directory took along the past of its staging directory.

**Fix** What it has had through an ancestor that was emptied by moves ends when it gets another parent.

**Test** frame-successors.sh in internal/lab/e2e/mounts. **Cost** None known.
