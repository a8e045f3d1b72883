# `--flush` waits without bound while the timeline keeps changing its leader

**State** Open.

**Found by** A second reader of [an earlier fix](bug-refused-wait-denies-a-snapshot.md) (a model).

**Seen** In the simulation, with a paused writer and the metas restarted every 8 s, a snapshot with `--flush 10s` had not been taken after 32 s. It gives no wrong answer, and ends under the first leader that lasts.

**Cause** The deadline is in the leader's memory.

**Fix** None yet. The deadline could be committed with the request. That was not tried.

**Test** `TestTheWaitForWritersEndsThoughTheLeaderKeepsChanging` in internal/lab/sim, which is marked.
