# `df` showed a size of 0 on a new cluster, and after a change of leader

**State** Fixed.

**Kind** Wrong answer.

**Seen** `TestMounts/attributes` and `/quotas` failed once on a busy machine, in a cluster that was under three seconds old.

**Cause** The timeline's leader summed the reports that it had, and a new leader has none.

**Fix** It gives no figure until every store that is up has reported. A client keeps its last figure meanwhile, and waits up to 3 s for its first.

**Test** `TestTheSizeOfAClusterNeverDips` in `internal/lab/sim` fails without the fix.
