# `upgrade finish` missed a server that had just gone back

**State** Fixed.

**Found by** Developers and their second readers (models).

**Seen** In the simulation. The check passed, so the level would rise, and that server would stop.

**Cause** The timeline went by the last reports, which can be 3 s old.

**Fix** It first waits until each server has reported twice more, or counts as silent. The first of those reports may have been on its way. A server that is taken back while the command runs is like one that is taken back after it: it stops, with its data intact.

**Test** `TestAServerThatHasJustGoneBackHoldsUpTheEndOfAnUpgrade` in `internal/lab/sim`, for a store and a meta. It fails without the fix.

**Cost** The command takes two rounds of reports longer when it has a level to raise.
