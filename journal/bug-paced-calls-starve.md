# Mounts that share an address and use up its budget wait minutes for a `stat`

**State** Open.

**Seen** With TLS, 30 busy mounts on one address, and short faults of metas and stores, 9,139 calls took 20 to 124 s. Nearly all read one small tree.
A mount with an address of its own waited 1.8 s at most. No call failed, and no answer was wrong. It is run 15 in [reliability.md](../docs/reliability.md#results). The same run of 34e1abb had 8,138 such calls, of up to 111 s.

**Cause** A server paces a client by waiting before it reads the next frame, so the client's queue is its socket (`account.pace`). The router gives up a try after 5 s
(`attemptLimit`), and sends it again. The cancellation joins the same queue, behind the request. So once the queue is worth more than 5 s, the server runs and charges for each
request after its caller has given it up, and the repeats keep the queue long. The test shows that. That it also caused those waits is inferred from who waited: the run kept no metrics.

**Fix** None yet, and none was tried. A longer limit would only move the edge. A router could keep waiting while the connection delivers other replies, or limit its calls under way to each server.

**Test** `TestAPacedClientsCallsAreAnsweredInTurn` in `internal/wire/transport/pacing_test.go`. It is expected to fail, and did in three runs of three: of 2,500 callers, about 2,450
had no answer in 20 s, while the server ran 5,800 calls. With 1,000 callers it passes. A single burst of 6,000 calls gets through.

**Cost** None known.

**Known issue** With TLS, if the mounts at one address keep over 5 s of their budget waiting at a meta, nearly all their calls there stall until the load eases. Give each busy mount an address of its own.

**Attack**
