# A schedule's pattern is accepted without a warning, and then snapshots other directories than the shell would

**State** Fixed.

**Kind** Wrong answer.

**Promise** A schedule snapshots each directory that matches its pattern, "as in a shell" (client/holds_schedules.go; `schedule add --help`), and the command warns if none matches.

**Needs** No fault. A pattern with `[!...]`, or a show that is a symbolic link. Nobody notices until a snapshot is needed.

**Seen** Every time. `sq[!9]*` snapshots only `sq99`, the one that it was to leave out, and never `sq10` or `sq20`. `linked/*/sq*` with a linked show snapshots nothing, and the warning that nothing matches does not come.

**Cause** internal/snapshot/schedule/clock.go:131 uses Go's `path.Match`, which negates with `^` and takes `!` for a letter, and it follows no link. The warning (internal/cli/schedule.go:114) uses `fs.Glob`, which does follow links on the way. (Line numbers are those of 34e1abb.)

**Fix** `[!...]` negates, as in a shell. `[[:digit:]]` and its kin, which matched the wrong names in the same way, are refused. The command now looks with the cluster's own matcher, and names each symbolic link that the pattern meets. The cluster still follows none, on purpose: a link could lead out of the owner's tree, or out of a credential's subtrees.

**Test** `TestPatternsMatchAsInAShell` in internal/snapshot/schedule, and `TestAScheduleWarnsOfTheLinksThatItWillNotFollow` in internal/cli. The original reproducer passes.

**Cost** An existing schedule with `[!` changes its meaning to the one that was intended.

**Attack** A second reader read the matcher against a shell's. `[]a]` and `[!]a]` are refused, and braces match only themselves, which brings the warning. The stricter check runs before a request is logged,
so no replica replays an old log differently; a schedule that already has `[[:digit:]]` keeps its wrong meaning. The original reproducer passes. Its author saw each new Go test fail without the fix.
