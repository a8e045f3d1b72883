# An overloaded meta fences a dead client late

**State** Open.

**Found by** The developers, as the cost of [another fix](bug-launch-overruns-the-metas.md). It breaks B7, and was in no release.

**Cause** A server with 256 callers or more that is behind with them counts one tick in four towards a fence, so that load costs no healthy client its session. It does so for all clients alike.

**Not tried** Excusing only a client that has unread bytes. One that still waits for its connection has none, and cannot be told from a dead one. The older bug lost writes, so its fix stays.

**Test** `TestAnOverloadedServerFencesADeadClientOnTime` is marked. It shows the rule, and not a real meta.
