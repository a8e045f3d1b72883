# A mirror of the last release skips a snapshot that was being checked

**State** Open.

**Found by** An independent tester of the check (a model).

**Seen** At level 3 a snapshot was taken while `--when-complete` checked its [draft](bug-user-render-node-leaves-an-unsafe-snapshot.md). The old mirror sent that, and never the one that the draft became.

**Cause** A draft keeps its sequence when it gets its name. The old mirror does not ask for drafts, and sends only what is newer than its last.

**Fix** None was tried. It lists snapshots as everybody does, so to hold it back would hide each new snapshot from all during a check. The upgrade asks for new mirrors before level 3.

**Test** old_mirror_test.go in internal/lab/e2e/reproducers, which is marked. It builds the last release from the repository's history.
