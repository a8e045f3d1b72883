# Whoever deletes a snapshot can make `realmfs audit` show another name in place of their credential

**State** Fixed.

**Kind** Security, and a wrong answer.

**Promise** In the audit "the time, the path and the credential can be relied on" (docs/security.md).

**Needs** No fault. To forge a line: the right to delete the snapshot, to rename its directory, and to choose a mount point. Any name with a `%`, such as `100%_final`, is garbled by accident. `--json` does not go through this code.

**Seen** Every time. Mallory renames `shot` to `shot%[`, deletes its snapshot through a mount at `]s  approved  alice`, and renames it back. The line reads `delete  /shot%!s(BADINDEX)  approved  alice`, and her credential and user are not in it.
`/100%_final` is shown as `/100%!_(MISSING)final`.

**Cause** internal/cli/audit.go:82 passes the joined cells to `Fprintf` as the format. `%[` swallows everything up to the next `]`. (Line numbers are those of 34e1abb.)

**Fix** The cells are an argument, and no longer the format. No other call of `say` has a format that is not a constant.

**Test** `TestTheAuditTakesNoNameForAFormat` in internal/cli. The original reproducer passes.

**Cost** None known.

**Attack** A second reader read the change, and ran the original reproducer, which passes. Its author saw each new Go test fail without the fix.
