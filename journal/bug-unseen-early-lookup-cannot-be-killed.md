# On a container's mount that waits for its servers, the second program to look up a name cannot be killed

**State** Open.

**Found by** The developers, by reading [the fix for other mounts](bug-second-lookup-cannot-be-killed.md).

**Cause** That fix sends a lookup back only if the kernel will walk the path again, which depends on the call. A mount in a container does not know the call. Sending every call back made `mkdir` fail.

**Test** The reproducer of this name is marked.
