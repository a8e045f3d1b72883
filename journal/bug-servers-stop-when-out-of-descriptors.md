# Servers stopped when they ran out of descriptors

**State** Fixed.

**Found by** An independent tester of overload (a model). A run with [many machines](many-machines.md) had taken a meta to its limit before.

**Seen** With the limit on open files lowered under load, all three metas panicked in Pebble, and all three stores exited. That breaks Y4.

**Cause** A file that could not be opened counted as a failed disk. Only clients' connections were bounded, and without TLS no caller counts as a client.

**Fix** A server's call to its disk waits while there is no descriptor (`durable.AwaitDescriptors`). A meta that waits for long hands its groups over, as with a hung disk.
Callers of all roles together leave a sixth of the descriptors, and a meta keeps fewer tables open under a low limit.

**Test** `TestMembersOutlastALackOfDescriptors` in `internal/meta/replica`, and `TestCallersWithoutTLSLeaveDescriptorsForTheDisk` in `internal/wire/transport`.

**Cost** Without TLS, a server takes up to 29% fewer connections under the same limit. It cannot tell servers from clients there, so a full one turns both away, and logs that.
