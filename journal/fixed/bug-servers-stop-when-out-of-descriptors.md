# Servers stopped when they ran out of descriptors

**State** Fixed.

**Found by** An independent tester of overload (a model). A run with [many machines](../many-machines.md) had taken a meta to its limit before.

**Seen** With the limit on open files lowered under load, all three metas panicked in Pebble, and all three stores exited. That breaks Y4.

**Cause** A file that could not be opened counted as a failed disk. Only clients' connections were bounded, and without TLS no caller counts as a client.

**Fix** A server's call to its disk waits while there is no descriptor (`durable.AwaitDescriptors`). A meta that waits for long hands its groups over, as with a hung disk.
Callers of all roles together leave an eighth of the descriptors, and a meta keeps fewer tables open under a low limit.

**Test** `TestMembersOutlastALackOfDescriptors` in `internal/meta/replica`, and `TestCallersWithoutTLSLeaveDescriptorsForTheDisk` in `internal/wire/transport`.

**What failed** The first bound was 71% of the limit. An independent tester of the fix (a model) had clients lock `status` and a restarted meta out, at a load that ced2b657 served.

**Cost** Without TLS, a server takes up to an eighth fewer connections under the same limit. It cannot tell servers from clients there, so a full one turns both away, and logs that.
