# Whoever may write to a directory may delete its snapshots

**State** Open.

**Known issue** Way in, by intent: Whoever may write to a directory may delete its snapshots, on a supervisor's mount or without TLS.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

**A way to fix it** Let only its taker, the directory's owner or root delete one.

**Test** `internal/lab/e2e/reproducers/testdata/writer-deletes-snapshots`, which is expected to fail.
