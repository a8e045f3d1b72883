# A sync of the live tree leaves its copy mixed after half a take is rolled back

**State** Open.

**Found by** An independent tester of the check (a model).

**Seen** Frames 1-2 of four were rendered again and synced. The source was rolled back, and synced again. The copy had the whole first take, and was mixed.

**Cause** `sync` lowers no count of a copy (`historiesFor` in internal/snapshot/send), since [the copy may itself mix two takes](bug-fix-sync-hides-a-mixed-take.md).

**Fix** None was tried. A transfer that goes on from a common snapshot [takes the source's counts as they are](bug-stamped-copy-of-a-mixed-take-is-safe.md). For a live tree, the copy would have to record that all its saves came from this source.

**Test** internal/lab/e2e/reproducers/testdata/sync-after-a-rollback-leaves-its-copy-mixed/run, which is marked.
