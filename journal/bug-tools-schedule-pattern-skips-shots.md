# A schedule's pattern is accepted without a warning, and then snapshots other directories than the shell would

**State** Open.

**Kind** Wrong answer.

**Promise** A schedule snapshots each directory that matches its pattern, "as in a shell" (client/keeping.go; `schedule add --help`), and the command warns if none matches.

**Needs** No fault. A pattern with `[!...]`, or a show that is a symbolic link. Nobody notices until a snapshot is needed.

**Seen** Every time. `sq[!9]*` snapshots only `sq99`, the one that it was to leave out, and never `sq10` or `sq20`. `linked/*/sq*` with a linked show snapshots nothing, and the warning that nothing matches does not come.

**Cause** internal/schedule/clock.go:131 uses Go's `path.Match`, which negates with `^` and takes `!` for a letter, and it follows no link. The warning (internal/cli/schedule.go:114) uses `fs.Glob`, which does follow links on the way. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Turn `[!` into `[^`, or refuse it, in `schedule.Check`. Let the command list what the cluster's own matcher finds now, and warn of links that match. The trap: following links on the meta nodes would lead out of the owner's tree and out of a credential's subtrees.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/tools-schedule-pattern-skips-shots/run`. It is expected to fail.

**Known issue** A schedule's pattern takes `[!x]` wrongly, and follows no symbolic link. Write `[^x]`, and use real paths.
