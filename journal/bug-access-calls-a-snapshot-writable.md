# `access` calls a file in a snapshot writable

**State** Open.

**Known issue** Wrong answer, by plain use: `access` calls a file in `.snap` writable. The write gives EROFS.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

This is what is left of [an earlier bug](fixed/bug-field-pinned-directory-claims-to-be-writable.md).

**Test** `internal/lab/e2e/reproducers/testdata/access-calls-a-snapshot-writable`, which is expected to fail.
