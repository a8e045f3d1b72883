# Slow leaders, lost leaders in a large farm, and stalls

All times of real processes are from four cores of a machine whose load was 60 to 90. Simulated times are exact.

## A leader that is slow and not dead

**The problem.** A leader that ran for 10 ms in every 100 kept its groups. The median save rose from 13 to 101 ms, and at 60 saves a second the longest took 6 to 7.5 s.
The old detector adds up how late the ticks are. A tick is set 100 ms after the last one ran, so it falls in step with a quota's period of 100 ms, and is hardly ever late.
A link that only adds a steady delay has no hitches either.

**Options.**

| | Verdict |
|---|---|
| Forgive less of each tick | By reasoning it changes nothing, since the ticks are not late. A fixed limit also blames every member of a crowded machine. |
| Followers compare their round trips to the leader with those to each other | Kept for links. For a quota it samples badly: answers arrive while the leader is awake, since it has just asked, and a follower's ticks keep their phase too. |
| Pings at random times | More messages in an idle crew, which a test bounds. Not built. |
| Each member times naps of random length, and tells the others for how much of the time it is held up | Kept for the processor. It costs 7 wake-ups a second, and 100 for 2 s after a late one. |

**The rule** (`replica/outpaced.go`). A member is slow if it is held up for 55% of the time, in delays of over 20 ms, or needs 50 ms for a round trip to a majority.
It hands over once a majority of the crew has done eight times better for 0.9 s without a break, where the peers count all delays of over 2 ms. Round trips come from the clocks that batches already carry: each side returns the other's last delay, and the sum is free of the offset.
The load of leading may itself be the cause, so the verdict lasts for 10 s, and doubles up to 5 minutes when it returns. A member under the verdict outpaces nobody.

| | Before | Now |
|---|---|---|
| Real processes, 10 ms in 100: the hand-over | none in 20 s | 1.46 and **2.17 s**; with the first rule below, 1.62, 1.83, 1.42 s |
| The median save afterwards, against the usual | 101 and 13 ms | 9 and 10, 10 and 10 ms |
| Simulated quota; a link with 40 ms each way; 3 or 5 seats | | means of 1.6 s; 1.1 s |
| Simulated: ten bursts of 0.5 s; all members slow | | no move |
| Simulated: whoever leads is throttled | | 10 moves in 3 minutes, and 3 in the next 3 |

**Wrong guesses.** That a crowded machine holds all members up alike. It holds up the busy one. Two clusters ran saturated under the race detector, on four cores of a machine with a load of 100 to 140:

| Rule | Needless hand-overs |
|---|---|
| Held up for a third of the time, and the peers an eighth of that | 2 in 2 clusters, at 33 and 38% |
| 55% | 1 in 2, at 57% |
| The peers also count short delays | 0 in 2; the load was 100 then |

So a quota that leaves more than about 40% of the time moves nothing, and a throttled leader among crowded peers goes later, or stays.

At first only a slow member and its peers sent extra batches. When all links became slow at once, two followers that had nothing to say to each other
kept their old, short round trip, and the group moved twice. Now all talk at each tick while any is slow.

**What is left.**

- A slow disk is still judged by `disk_pace.go`: syncs of 250 ms or more, in three rounds of a second. That misses the 2 s. It matters less, since a leader commits with its followers' disks.
- The two quick peers must both be of this release and alive. A hand-over during an upgrade goes by the old rules.
- A meta 50 ms from two that are close together now leaves all leading to them.
- A slow link was tried only in the simulation, and a real quota only as SIGSTOP and SIGCONT.

## A lost leader in a large farm

**The problem.** Probes [can drown busy metas](bug-probes-drown-busy-metas.md), so a client's patience grows with the farm. It was also the time in which the client found a paused leader's heir.

**The roofline.** The election takes 0.4 to 0.6 s, and the news one trip more.

**Options.**

| | Verdict |
|---|---|
| The metas call the clients | Clients listen nowhere, and the transport has no frame for it. |
| Every session keeps a long poll at every meta | 30,000 waiting calls for a farm that does nothing. |
| A poll for each delayed call | A busy leader would cause two more calls for each heartbeat, which is the old flood. |
| A delayed call leaves one poll at each other meta, which outlasts it | Kept (`wire/heirs.go`). |

The poll lists the groups that the client takes that meta to lead. It is answered when the meta serves another, or after 20 to 30 s. So the meta keeps no state but the waiting call.
The meta answers only once its machine is ready, since one of a crowd that is refused waits for up to a second. A wrong answer costs a refusal and nothing else.
A meta of level 3 refuses the method. The client then asks it twice a minute at most, and probes as before.

| A save while its shard's leader is lost | Before | Now |
|---|---|---|
| Simulated, among 20,000 sessions: paused or vanished | 2.3 to 2.9 s | 0.42 to 0.60 s |
| The same, killed | 2.0 to 2.9 s | 3 ms |
| Real processes, 1,000 idle sessions, paused (before: bd3f0ca6) | 3.24, 2.04, 1.93 s | 0.45, 0.61, 0.53 s |

The 1,000 idle sessions made no such call. A client whose every answer is slow makes at most one for each meta in 20 s: 1,500 a second for 10,000 mounts, with the priority of probes.
A change of leader costs a client that waits for it about three. A launch of thousands was not run with this.

**What is left.** `restraint.go` was meant to go, and has stayed. Probes are still the only way round a broken link, which no election mends, and the only way to the heir among metas of level 3.
Farms of under 50 sessions ask no such questions, since their probes are quick enough. The next step is for a follower to answer the poll with "I hear the leader", so that a detour needs no probe.

## Where a request waits

Single calls had stalled for up to 79 s, and nothing said where. A timer for each request would cost the mount's cached answers too much, and could not see another goroutine's stack.
So the requests of one second share a counter and a profiler's label (`process/overdue`). That costs 32 ns a request. If the counter is not 0 after 5 s more, the goroutines with that label are logged.
With the stores paused, a mount named the two waits, in `save/log.go`. The cause of the old stalls is still unknown: none came in these runs.

## A failed run

One round `upgrade` of `realmfs torture` from bd3f0ca6 ran on the same four cores, beside the linter and other tests. It found no wrong answer in 318 snapshots, and two violations of progress:
two reviews on one mount took 5.12 and 5.16 s, across its remount. No meta had been judged slow, the farm was too small to ask for heirs, and no single request had been logged as overdue.

**The cause was the crowded cores.** A review of the root reads a whole snapshot, call by call, and the judge's 5 s are for all of it. To tell the change from the crowding, the same round was run with
and without it, at the same time on the same four cores, beside unit tests:

| | Violations of progress (the report stops at 12) | The longest, a review of the root | Wrong answers |
|---|--:|--:|--:|
| Without the change (b948df68) | 12 | 12.95 s | 0 |
| With it | 12 | 12.31 s | 0 |

No meta was judged slow in that run either, and no request was overdue. With the machine's other cores, the nine tests of `internal/lab/faults` passed at the first try,
and so did a light round `upgrade` from bd3f0ca6, whose longest wait was 1.1 s.

## What is still to be seen

Whether "far slower" shows in the metas' logs of a whole CI run, and whether the questions slow a launch of 3,000 sessions (`scripts/crowd`).
