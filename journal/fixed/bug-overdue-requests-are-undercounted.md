# The log of overdue requests left some out

**State** Fixed.

**Found by** repeating `TestOnlyRequestsThatHaveWaitedFiveSecondsAreLogged` on busy cores.

**Cause** Two requests that began at once could each open a cohort. Only one cohort is reported in 30 s, so the line counted one request where two had waited.

**Fix** Only one of them opens the cohort, and the other joins it.

**Test** The same one.
