# A launch stalled others' saves, and cost leaders their majority and clients their sessions

**State** Fixed, as far as one machine shows.

**Found by** Runs with [10,000 mounts](../many-machines.md) and [20,000 sessions](../the-crowd.md#what-failed). It breaks A17, Y2 and A10.

**Seen** Saves waited for up to 73 s, and three healthy sessions were lost. With three metas on one core, 1,200 sessions are enough for the stall and the elections:

    STORES=3 PROCESSES=2 META_CORES=0 STORE_CORES=1 SAVER_CORES=2 CROWD_CORES=3-5 scripts/crowd DIR pinned --count 1200 \
        --task-size 1KiB --textures 10 --libraries 5 --rate 10 --reads 5 --snapshots 3 --size 64KiB --duration 3s

**Causes and fixes**

| Cause | Fix |
|---|---|
| The line let all its readers in once a second, and 10,000 steps a second, whether the server could do that or not. Over 1,700 goroutines of one meta stood ahead of saves and of Raft. | It lets in no more than leave 16 goroutines waiting for each processor. Everybody still has a turn in 4 s. |
| A router suspected its leader sooner than the line could answer. Probes were urgent, and two thirds of all calls. | A router expects four times the longest recent delay, as far as the farm's size explains that. The probes of a client that is not saving wait in line, unless its heartbeat is overdue. |
| Without TLS nobody waited in line, since every caller passed for a server. | Calls wait by their priority there too, once 16 connections read. |
| Time in which a leader had not got round to a heartbeat, a poll or a handshake counted as its client's silence. | While a server with 256 callers or more is behind, only one tick in four counts towards a fence (`wire/overload.go`). |

The logs of the three lost sessions were not kept, and no run here lost one. So the last cause is from reading.

One run each, on a busy machine:

| | Both tasks | Most probes a second | Changes of leader | Others' longest save |
|---|--:|--:|--:|--:|
| Before | about 70 s | 11,000 | about 40 | Almost none got through. The run was cut off before its report. |
| The line and the expected delay, with all probes urgent | not in 55 s | 11,000 | 24 | |
| Probes in line, but heartbeats as impatient as before | not in 55 s | over 4,000 | 3 or more | |
| Heartbeats wait up to 2 s longer | not in 45 s | 7,000 | 0 | |
| As it is now | 28 s | 800 | 0 | 2.9 s |

**Wrong guess** That bounding the line would do. The probes that a long line provokes cost more than its reads.

**A regression** An independent tester (a model) found that without TLS a save now waited 11 to 25 s behind hundreds of lookups of its own mount, a round of the line for each.
Whenever a connection's waits add up to 0.2 s, all its frames that have arrived now pass (`TestASaveWaitsForFewRoundsHoweverManyReadsItsMountHasSent`). That left 4 s with 256 threads, and 11 s with 1,500. So without TLS they pass at every turn, which gave 1.9 and 3.5 s.
ced2b657, which has no line there, took 0.1 to 0.3 s with 256. The table is from before this.

The same tester found that one credential over its limit of connections delayed all fences. Such a refusal no longer counts as being behind. Only that tester's script shows this. A client that really fills a meta's processors can still delay them.

**Test** `TestASavesCallsGoAheadOfALaunch` (build tag `heavy`) has 1,500 clients with real sockets, routers and priorities, and the real sensor of idle processors. About 15 of their calls are served during one of a save, where 1,200 were. It found the third cause.
`TestALaunchGetsNoMoreReadsInThanTheServerCanDo`, `TestAServerThatTurnsACrowdAwayCountsAQuarterOfItsTicks` and `TestReadersOfALargeFarmDoNotProbeALeaderThatIsAsSlowAsUsual` each show one rule.
The runs with 10,000 mounts and 20,000 sessions have not been repeated.

**Cost** A leader that is paused or cut off is left later: by 2 ms for each session and 2 s at most, for a client that is not saving. Within 15 s of a slow answer it is up to 8 ms for each session and 7.5 s, for any client.
A dead client of an overloaded meta is fenced after up to two minutes. A save after a rest begins like a task, so its first lookups wait for a round of the line.
