# Mounts that share an address and use up its budget wait minutes for a `stat`

**State** Fixed.

**Seen** With TLS, 30 busy mounts on one address, and short faults of metas and stores, 9,139 calls took 20 to 124 s. Nearly all read one small tree.
A mount with an address of its own waited 1.8 s at most. No call failed, and no answer was wrong. It is run 15 in [reliability.md](../docs/reliability.md#results). The same run of 34e1abb had 8,138 such calls, of up to 111 s.

**Cause** A server paces a client by waiting before it reads the next frame, so the client's queue is its socket (`account.pace`). The router gives up a try after 5 s
(`attemptLimit`), and sends it again. The cancellation joins the same queue, behind the request. So once the queue is worth more than 5 s, the server runs and charges for each
request after its caller has given it up, and the repeats keep the queue long. The test shows that. That it also caused those waits is inferred from who waited: the run kept no metrics.

**Fix** A call moves while the server answers calls that were sent before it on its connection, and the router's limit counts only the time since it last moved ([architecture.md](../docs/architecture.md#slow-links)).
That alone passed the test, but did not help 30 real mounts on one address. Counting the frames at the metas showed a second cause. Probes timed out in the same queue, and with their cancellations took up to 70% of the frames.
Routers then took the leader for unreachable, and went through another meta, which cancelled all their queued calls. Now a call that moves raises no suspicion, a probe waits in line too, and a leader that answers for any group gets no detour.
In one run of 35 s before that and one after, cancellations fell from thousands in 5 s to almost none, detours ended, and calls of over 20 s fell from 1,375 to 4. The machine was busy with other work, and more so in the second run,
in which one write took 5.2 s with no fault. That write was not traced.

**Test** `TestAPacedClientsCallsAreAnsweredInTurn` in `internal/wire/transport/pacing_test.go` (build tag `heavy`), and `TestARouterNeitherRepeatsNorProbesForACallThatIsInLine` in `internal/wire/flow_test.go`.

**Cost** The budget is no larger. Mounts that ask for more than it allows still wait their turn, once for each step of a path, and that came to 10 to 20 s in the run above.

**Attack**
