# A mirror of the last release skips a snapshot that was being checked

**State** Fixed.

**Found by** An independent tester of the check (a model).

**Seen** At level 3 a snapshot was taken while `--when-complete` checked its [draft](bug-user-render-node-leaves-an-unsafe-snapshot.md). The old mirror sent that, and never the one that the draft became.

**Cause** A draft keeps its sequence when it gets its name. The old mirror does not ask for drafts, and sends only what is newer than its last.

**Fix** That mirror is of level 2. It cannot connect to a server of this release, and none of those joins a cluster until its mount floor has shut level 2 out.

**Test** `TestEndsConnectIfTheirLevelsOverlap` in `internal/wire/transport`, and `TestANodeRefusesAClusterThatIsLedBelowItsLevels` in `internal/wire`. The test that built ced2b657 is gone.
