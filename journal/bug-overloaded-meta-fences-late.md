# An overloaded meta fences a dead client late

**State** Open.

**Known issue** Hang or false error: An overloaded meta takes up to two minutes to fence a dead client, and its files wait that long.

**Found by** The developers, as the cost of [another fix](fixed/bug-launch-overruns-the-metas.md). It breaks B7, and was in no release.

**Cause** A server with 256 callers or more that is behind with them counts one tick in four towards a fence, so that load costs no healthy client its session. It does so for all clients alike.

**Not tried** Excusing only a client that has unread bytes. One that still waits for its connection has none, and cannot be told from a dead one. The older bug lost writes, so its fix stays.

**Since** [Recalls](recalls-and-progress.md) now follow the same principle: time in which the servers are slow is not the client's. That ends no part of this, and nothing is lost by it.

**Test** `TestAnOverloadedServerFencesADeadClientOnTime` is marked. It shows the rule, and not a real meta.
