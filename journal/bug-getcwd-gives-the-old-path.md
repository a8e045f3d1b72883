# `getcwd` gives the old path of a moved directory

**State** Open.

**Known issue** Wrong answer, by plain use: After another mount has moved the working directory, `getcwd` gives the old path.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

This is what is left of [an earlier bug](fixed/bug-mount-dotdot-acts-in-old-parent.md).

**Test** `internal/lab/e2e/reproducers/testdata/getcwd-gives-the-old-path`, which is expected to fail.
