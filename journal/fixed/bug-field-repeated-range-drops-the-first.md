# A second `--range` replaced the first in silence

**State** Fixed.

**Found by** An independent tester with real renderers (a model).

**Seen** `snapshot frames --range 1001-1003 --range 1010-1011` said "Complete" with 1002 missing.

**Cause** The flag kept its last value. So did `--frames` of `take begin`, `take accept` and `pin`, where a take would have been safe with half its frames.

**Fix** Repeated ranges are joined, as repeated patterns are. A blank one is still refused.

**Cost** A wrapper can no longer override its own default by giving the flag again.

**Test** `TestRepeatedRangesAreJoined`.
