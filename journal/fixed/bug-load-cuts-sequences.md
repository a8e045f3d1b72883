# The judge said that a schedule had let go one of its newest snapshots

**State** Fixed.

**Seen** In two runs of [the refused work](../refused-work.md), after forced recoveries.

**Cause** The load recorded only the low 32 bits of a snapshot's sequence. A forced recovery makes sequences jump, so the newest snapshots could count as the oldest.

**Fix** The record keeps all 64 bits, as in that work.

**Test** In `TestJudgeReels`, the story "retention goes by names after the clock was set back" now has the sequence 2^32, which the old record could not hold. Those runs were not repeated.

**Cost** Records of the load from before this change lack the sequences, so their snapshots are ordered by name.

**Attack** A second reader found that the one writer and the one reader of the field have both changed, and that the story's 2^32 would be the oldest sequence if it were cut.
