# restic-snapshot ignores --dry-run and --exclude for unfinished files

**State** Partly fixed. The archive now gets restic's flags, so `--dry-run` holds (`TestADryRunBacksUpNoUnfinishedFrame`).

**Known issue** Wrong answer, by plain use: `restic-snapshot` backs up unfinished frames that `--exclude` names.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** other. `--dry-run` writes a backup, and the unfinished files of an excluded directory go to the repository, which may be at a third party. By reading, `--host` and `--repo` miss that archive too.
- **Promise:** the script's usage: `restic-snapshot DIR SNAPSHOT [FLAGS OF restic backup]`.
- **Needs:** plain use: a snapshot with a frame that is unfinished.
- **Showed:** 2 of 2 runs at 730ce292, 0 of 1 controls. The script of ebf2288e makes no such archive (by reading), so this is new.

**Cause.** The `restic backup --stdin` in `deploy/restic/restic-snapshot` gets none of `"$@"`, and `tar` gets every unfinished file.

**Proposed fix.** Pass on the flags that apply to both, and archive only what the exclusions let through, or refuse those flags if there are unfinished files.

**Test** `internal/lab/e2e/reproducers/testdata/mends4-restic-flags-skip-the-unfinished-archive`, which is expected to fail.
