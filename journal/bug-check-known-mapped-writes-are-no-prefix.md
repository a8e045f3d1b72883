# A snapshot has a mapped marker without the mapped frame before it

**State** Open.

**Known issue** Wrong answer, by an unusual program: A snapshot can hold a later mapped write without an earlier one.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

The project called this a limit. The brief has no such exception.

- **Harm:** wrong answer.
- **Promise:** B3 (each client's writes in a snapshot are a prefix), and S3 (confirming one write commits all before it, in any file).
- **Needs:** plain use, and no fault. A program stores to two mapped files in turn, and syncs the second.
- **Showed:** in 3 of 3 runs at ebf2288e, and in 0 of 1 with `CONTROL=1`, which writes the marker with `pwrite`. The judge of `breadth` found it 65 times in 1,372 snapshots.

**Cause.** A change waits for the mount's mapped writes (`awaitMappedWrites` in `internal/mount`), but an `fsync` or a write-back of one mapped file waits for no other's, and is committed by itself.

**Proposed fix.** When one file's pages are saved, collect those of the mount's other mapped files, and commit them together.

**Test** `internal/lab/e2e/reproducers/testdata/check-known-mapped-writes-are-no-prefix`, which is expected to fail.
