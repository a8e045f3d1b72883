# The fault test blamed a schedule for letting one of its newest snapshots go

**State** Fixed. The bug was in the test.

**Seen** In two runs of `torture` with forced recoveries, during [the refused work](refused-work.md). The listings in their records showed that the snapshots were there.

**Cause** The load recorded only the low 32 bits of each snapshot's sequence. A recovery makes sequences jump, and after a multiple of 2^32 the newest counted as the oldest.

**Fix** A listing records all 64 bits, in a field of its own.

**Test** The story "retention goes by names after the clock was set back" in `internal/lab/history/judge_reels_test.go` now uses a sequence that the old field could not hold. The two runs were not repeated.

**Cost** The listings of an older record lack the new field, so its schedules cannot be judged again.

**Attack**
