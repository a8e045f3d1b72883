# A launch drowned undersized metas in probes for their leaders

**State** Partly fixed.

**Known issue** Hang or false error: Among thousands of sessions, a client needs up to 17 s to leave a busy leader that pauses, or to go round a broken link.

**Kind** Hangs and crashes.

**Seen** 3,000 pinned sessions against three metas on one core never finished, and saves stood still:

    META_CORES=0 scripts/crowd DIR pinned --count 3000 --task-size 1KiB --textures 10 --libraries 5 --rate 10 --reads 5 --snapshots 3 --size 64KiB

**Cause** A call that waits for a handshake or for its turn looks like one to a paused leader. The routers allowed the crowd 10,000 rounds of probes a second, for each group.
A probe had 0.2 to 0.8 s, which a busy meta missed, so each led to a search of the whole crew. After 1.5 s the callers took detours through the other metas, which doubles the work,
and after 5 s they sent their calls again. Probes are urgent, so the reads that would have ended the launch came last.

**Fix** For the first second nothing changes, since a paused leader is replaced by then. A leader that is still there is taken for busy. Its probes are then a *busy gap* apart:
2 ms for each session, and 7.5 s at most. An answer does not end that state; four gaps without a probe do. A refused connection or a leader's own refusal is acted on as quickly as before.

One run each, on a quiet machine of 32 cores. Only the third had a calm host, so the times do not compare well. The last change showed no gain by itself.

| | Last task | `Leader` and `Hello` calls |
|---|--:|--:|
| Before | not in 150 s | 4,990,000 |
| Only the gap between rounds | not in 150 s | 1,900,000 |
| A probe also waits for that gap, as do detours, gossip and the repeat of a call | 56 s | 545,000 |
| A busy leader's successor counts as busy, and the timeline's probe stays short, for the sessions' sake | not in 110 s, though the tasks had come to their saves | 537,000 |

With two cores for the metas, the third version took 12 s and 24,000 such calls. No answer was wrong, and no session was lost.

**Wrong guess** That fewer rounds would do. A profile of the second version had 11% in passing calls on, and each new detour began the quick rounds again.

**Cost** By reasoning, it grows with the farm, and is 20 ms for ten sessions. From 3,750 sessions on, a client may need 7.5 s longer to leave a busy timeline's leader that then pauses, and twice that for a shard's.
A detour round a broken link begins after 9 to 17 s.

**Limit** One core is still too little: leaders lose their majority, and saves wait for most of the launch.

**Test** `TestACrowdLeavesBusyMetasTheirTimeForWork` counts about 130 probes for 90 slow calls, against 1,153 before. `TestAnIdleClientOfALargeFarmOutlastsASilentLeader` checks that the restraint fences nobody.

**What is left** That cost breaks O36. `TestOneOfThousandsLeavesABusyLeaderThatPauses` in `internal/wire` is expected to fail: one of 5,000 callers was 6.7 s late, and one of ten under a second.
Quicker probes would bring the first bug back, so a new leader would have to tell its clients. That was not built.
