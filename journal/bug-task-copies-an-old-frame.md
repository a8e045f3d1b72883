# A take is safe though its task copied an old frame

**State** Open.

**Known issue** Wrong answer, by plain use: A take is called safe though its task copied an old frame from `.snap` or from an input.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

This is what is left of [an earlier bug](fixed/bug-task-passes-off-an-older-takes-frame.md).

**Test** `internal/lab/e2e/reproducers/testdata/task-copies-an-old-frame`, which is expected to fail.
