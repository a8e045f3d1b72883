# Two mounts hold the exclusive `flock` of one path

**State** Open.

**Known issue** Wrong answer, by plain use: Two mounts can hold the exclusive `flock` of one path, if it is a directory or was rolled back.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

The project called both cases limits.

- **Harm:** wrong answer. Neither holder gets an error.
- **Promise:** S15 (`flock` excludes across clients), and S38 (a rollback loses no lock).
- **Needs:** plain use. Either a rollback removes a lock file that is held, and another mount makes it again, or the lock is a directory's.
- **Showed:** both in 3 of 3 runs at ebf2288e, and in 0 of 1 with `CONTROL=1`, which locks a file with no rollback.

**Cause.** The lock stays on the inode that the rollback has removed (`journal/limits/bug-fix-rollback-frees-a-remade-lock-file.md`). The kernel never sends a directory's `flock` to the mount.

**Proposed fix.** Treat a lock whose file a rollback removes as lost, so that its holder gets EIO, or refuse that rollback. For directories only a refusal is possible, as pinned tasks have.

**Test** `internal/lab/e2e/reproducers/testdata/check-known-two-mounts-hold-one-lock`, which is expected to fail.
