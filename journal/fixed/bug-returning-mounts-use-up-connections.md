# Mounts that returned at once used up a meta's connections

**State** Fixed.

**Found by** A run in which [3,375 fenced mounts returned](../many-machines.md). A meta reached its limit of open files, and a save waited 12.5 s.

**Cause** An overdue heartbeat dials a connection of its own, and its probes another. A returning mount did so while its first handshake was still under way, and again with its new session, whose first heartbeat went by the old one's clock.
A mount that polls then kept both for good. And without TLS, whoever came after the limit was refused, be it a server or `status`.

**Fix** No second connection is dialled beside a handshake, a new session's heartbeat is on time, and both connections are closed after 10 s of punctual heartbeats.
Without TLS the last sixteenth of the connections take turns, as a credential's do, and Raft's are exempt. A meta that has no connection left for any caller [is slower to fence](bug-launch-overruns-the-metas.md).

**Test** `TestAHeartbeatHasAConnectionOfItsOwnOnlyWhileThatHelps` and `TestWithoutTLSNoNumberOfMountsKeepsOutTheNextCaller`. The run with 3,375 mounts has not been repeated.

**Cost** A client that is paced for long loses a heartbeat every 10 s, and dials again. A meta with fewer descriptors than mounts keeps closing the latest connections.
