# Snapshots hold part of a single write()

**State** Open.

**Kind** Broken promise.

**Promise** P2. docs/semantics.md promises that a `write()` of up to 32 MiB is whole, with three exceptions. The first case below is not among them.

**Needs** No fault, except for the last case. Writes above 32 MiB and a `writev` of scan lines are ordinary for renderers. Such a file is still open, so the snapshot marks it as unfinished.

**Seen** All five, in every run: (1) the fourth of four writes of 10,160 KiB; (2) one of 40 MiB; (3) a `writev` of 1,000 rows of 1,000 bytes, beside another file's `fsync`; (4) 4 MiB with `RWF_DSYNC`;
(5) a write whose source stalls for 3 s. A plain write of 4 MiB was whole in about 200 snapshots.

**Cause** FUSE does not mark the last piece, so internal/mount/data.go:68-78 guesses. In (1), writes that end on a full piece are counted as one (client/internal/writelog/split.go:69), and cut at 32 MiB (:75). (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. The kernel holds the inode's lock for the whole `write()`, on every version, so the end can be observed and need not be guessed.
Before a cut, let a helper process make a call that takes that lock, such as an `fsync` of a descriptor of the same kernel inode. When its request arrives, no write is under way, and the next cannot start until it is answered.
Do that only for files whose last piece may have a successor: a full one, or one of 256 bytes or more, if (3) is to be covered. That cures (1), (3) and (5). Not tried.
Case (2) also needs staged objects to leave memory, and steps of any size, up to the kernel's 2 GiB. Case (4) cannot be cured on a direct handle, since each piece may be the last and must be confirmed; a cached handle gets an fsync at the end.
Traps: a helper costs a round trip through the kernel for each cut, and a stalled write must not hold up other files (mount-slow-writer-gets-mount-fenced).

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/mount-write-cut-in-half/run`. It is expected to fail.

**Known issue** A snapshot can hold part of one large `write` or `writev` to a file that is still open. The snapshot marks that file as unfinished; trust only closed files.
