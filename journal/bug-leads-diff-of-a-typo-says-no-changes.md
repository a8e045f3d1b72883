# `snapshot diff` of a mistyped path says "No changes." and exits 0

**State** Open.

**Kind** Wrong answer.

**Promise** "A diff between snapshots is exact", and PATH "is a directory or a file" (docs/semantics.md). A supervisor asks this to learn whether an approved shot has been touched.

**Needs** One typing mistake in the last part of the path, below a directory that has the snapshot.

**Seen** Every time. `diff shot/rendr approved` says "No changes.", while `shot/render` has changed. `rollback` refuses the same path: "it did not exist then".

**Cause** `findSubject` (internal/cli/subject.go:47) allows a path that is gone, and `Diff` (client/diff.go:70) finds no difference between a name that is absent on one side and absent on the other. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Give an error if the name is on neither side. Not tried. The trap: internal/cli/diff.go:71 words every ENOENT as "the snapshot has just been deleted".

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/leads-diff-of-a-typo-says-no-changes/run`. It is expected to fail.

**Known issue** `snapshot diff` of a path that never existed says "No changes." Check the path.
