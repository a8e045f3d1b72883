# `--flush` waited without bound while the timeline kept changing its leader

**State** Fixed.

**Found by** A second reader of [an earlier fix](bug-refused-wait-denies-a-snapshot.md) (a model).

**Seen** In the simulation, with a paused writer and the metas restarted every 8 s, a snapshot with `--flush 10s` had not been taken after 32 s.

**Cause** The deadline was in the leader's memory.

**Fix** A leader commits each second how long the request has waited, and the next one waits only for the rest. A stored deadline would compare two machines' clocks, and would run out in an outage, when no writer can commit.

**Test** `TestTheWaitForWritersEndsThoughTheLeaderKeepsChanging` in internal/lab/sim, which has lost its mark.

**Cost** It needs level 3. One command for each second of waiting. Each change of leader can add a second.
