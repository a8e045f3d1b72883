# On a container's mount that waits for its servers, the second program to look up a name cannot be killed

**State** Fixed.

**Found by** The developers, by reading [the fix for other mounts](bug-second-lookup-cannot-be-killed.md).

**Cause** That fix sends a lookup back only if the kernel will walk the path again, which depends on the call. A mount in a container does not know the call. Sending every call back made `mkdir` fail.

## How it ended

A mount now [refuses callers outside its pid namespace](../one-way-to-see-callers.md), so the modes above are gone. Root's mount sees the call.

**Test** The reproducer of this name, in `testdata/fixed`, now has the callers in containers. `TestMounts/unseen-callers` has the refusal.
