# The console shows green where the commands say "not safe"

**State** Fixed.

**Seen** A directory above or below a shot was complete beside an unsafe take. A row stayed safe after a declared `.json` had changed, and with a take that lacked the shot's range. Shots below `SHOW/renders` had no rows. The pane offered frames to render that differed from the take's.

**Found by** An independent tester, in a browser (a model).

**Cause** It looked only at a directory's own takes, and judged changes by their names' endings.

**Fix** Rows, panes and commands call `take.Judge`. A declared file's change counts, shots with takes in a render directory get rows, and under takes only their lists are offered.

**Cost** A few lookups for each directory above the one that is judged.

**Test** `TestTheConsoleHeedsTakesAboveAndBelow` in `internal/console`, and `TestDependencies`, in `internal/lab/e2e/takes`.
