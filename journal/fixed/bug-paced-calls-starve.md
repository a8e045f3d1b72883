# Mounts that share an address and use up its budget wait minutes for a `stat`

**State** Fixed for lookups and `stat`, in two steps. The last paragraph has the second.

**Seen** With TLS, 30 busy mounts on one address, and short faults of metas and stores, 9,139 calls took 20 to 124 s. Nearly all read one small tree.
A mount with an address of its own waited 1.8 s at most. No call failed, and no answer was wrong. It is run 15 in [an earlier check](../campaigns.md#the-check-of-fd6abf4-to-6bbb8da). The same run of 34e1abb had 8,138 such calls, of up to 111 s.

**Cause** A server paces a client by waiting before it reads the next frame, so the client's queue is its socket (`account.pace`). The router gives up a try after 5 s
(`attemptLimit`), and sends it again. The cancellation joins the same queue, behind the request. So once the queue is worth more than 5 s, the server runs and charges for each
request after its caller has given it up, and the repeats keep the queue long. The test shows that. That it also caused those waits is inferred from who waited: the run kept no metrics.

**Fix** A call moves while the server answers calls that were sent before it on its connection, and the router's limit counts only the time since it last moved ([architecture.md](../../docs/architecture.md#slow-links)).
That alone passed the test, but did not help 30 real mounts on one address. Counting the frames at the metas showed a second cause. Probes timed out in the same queue, and with their cancellations took up to 70% of the frames.
Routers then took the leader for unreachable, and went through another meta, which cancelled all their queued calls. Now a call that moves raises no suspicion, a probe waits in line too, and a leader that answers for any group gets no detour.
In one run of 35 s before that and one after, cancellations fell from thousands in 5 s to almost none, detours ended, and calls of over 20 s fell from 1,375 to 4. The machine was busy with other work, and more so in the second run,
in which one write took 5.2 s with no fault. That write was not traced.

**Test** `TestAPacedClientsCallsAreAnsweredInTurn` in `internal/wire/transport/pacing_test.go` (build tag `heavy`), and `TestARouterNeitherRepeatsNorProbesForACallThatIsInLine` in `internal/wire/flow_test.go`.

**Cost** The budget is no larger. Mounts that ask for more than it allows still wait their turn, once for each step of a path, and that came to 10 to 20 s in the run above.

**Attack** A second reader ran the same load (seed 920020) for 60 s with ten faults, on eight cores that were reserved for it. No call failed, and no answer was wrong. But 751 calls took over 20 s, the longest 22.7 s, which the judge excused for nearby faults.
A write of 16 MiB again took 5.2 s with no fault, so the run failed. It began in the first second, together with the other writers' first frames, and other calls of its mount took up to 2.3 s meanwhile. So the machine's load was not the cause. Pacing is the likely one, but is not proved.
What is left follows from the budget: an address gets 5,000 small calls a second, so if its mounts ask for more, no order of serving bounds every wait. Only a larger share, or errors, would.
`TestAPacedLookupByPathEndsWithinTwentySeconds` in `internal/wire/transport/budget_test.go` showed that arithmetic.

Reading found a way to a fence. A heartbeat has its own connection, but its probes for a new leader stood in the paced line, and ended with the heartbeat after 2 s. So with a longer line, and the timeline's leader paused or dead, it never found the next.
Those probes now have a connection of their own (`TestAHeartbeatFindsTheNextLeaderPastTheLine`, which fails without that). It costs a client with TLS one more connection to each meta that it probes.
At first they shared that of the heartbeats, [which they then held up](bug-heartbeat-waits-behind-a-paced-frame.md). A heartbeat that takes a detour goes with the probes. By reading, detours still form at a cut in one direction, since nothing is then acknowledged or heard on any connection.

A later attempt let an address borrow up to a whole processor while few others of its credential were busy. It passes the marked test, but only moves the limit: four times the load waits as long again.
It also fails three tests of what protects other clients' saves, and [half the price for file data](../budgets.md#the-price) has already missed that target. It was not kept.
A fairer order has nothing to gain: each connection has one frame waiting for the bucket, so the mounts on an address already take turns.

**The second fix** The budget is there to protect other clients' saves, and [priorities](../the-crowd.md) now do that for reads. So a small `Lookup`, `Stat` or renewal that an address cannot afford
no longer waits for the bucket. It goes in the background, and only its bytes are charged (`account.readsInSpareTime`). If 16 calls are waiting there, the server has no time to spare,
and the address is paced as before. Listings, file data and changes are paced as before too. The marked test passes as it was written. With 30 mounts on one address, [file data still waits](../budgets.md#many-mounts-on-one-address).
Beside the new flood of lookups, honest saves had a p99 of 49 ms, against 42 and 40 without it, in one run of 2 s on six cores.
