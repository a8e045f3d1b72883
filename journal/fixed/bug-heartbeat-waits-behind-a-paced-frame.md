# With TLS, a busy client's heartbeats waited behind its paced probes and cancellations

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** By reading, and in a test on real sockets. A late heartbeat causes more such frames, so a deep debt could have ended in a fence. No fence was seen.

**Cause** A server paces a client by waiting before it reads on. Heartbeats have a connection and a bucket of their own, but two kinds of frame on that connection were paid from the ordinary bucket:
their cancellations, and since [the fix for paced calls](bug-paced-calls-starve.md) their probes.

**Fix** The probes have a third connection. A heartbeat's cancellation names its method, so that the heartbeats' bucket pays.

**Test** `TestAHeartbeatWaitsBehindNeitherAProbeNorACancellation` in `internal/wire/transport/place_test.go`. It fails without either half.

**Cost** One more connection to a leader that a heartbeat has probed. The format is the same. The probes are still paced, so a client whose every frame waits for longer than a probe lasts is slow to find a new leader.

**Attack** A second reader saw the test fail without either half, and found nothing by reading. The heartbeats' bucket has its own limit, so a client that names that method in its cancellations gains no more than by heartbeats.
A heartbeat that is larger than `maxHeartbeat` is still paid from the ordinary bucket. No real cluster was paced for this.
