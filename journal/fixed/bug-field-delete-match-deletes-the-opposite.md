# `snapshot delete --match '[!a]*'` deleted exactly the snapshots that the pattern excludes

**State** Fixed.

**Kind** Lost data.

**Found by** An independent tester of supervisors' work (a model).

**Seen** Of `approved`, `test1` and `wip`, it deleted `approved` and exited with 0. `*[[:digit:]]` picked nothing.

**Cause** The pattern went to Go's `path.Match`, for which `!` is a member of the class. Schedules had [the same bug](bug-tools-schedule-pattern-skips-shots.md), and only they had been mended.

**Fix** One matcher, internal/snapshot/glob, for every pattern that a user types. It also gives named classes, `[]a]` and `[a-]` their meaning in the shell.
A library for shell patterns was looked at and left: like bash, it takes an unclosed `[` for a letter, and a mistyped schedule should be refused.

**Test** `TestPatternsPickWhatTheShellPicks` compares with bash. `TestMounts/space` failed without the fix.

**Its tester** compared 900 random patterns with bash. The first version still ended in `path.Match`, whose `*` skips single bytes, so `*[!済]` picked the names that end in that letter. The matcher now goes by characters, and its classes know all letters.

**Cost** A schedule that was stored with `[[:digit:]]`, before that was refused, now has the meaning that was intended.
