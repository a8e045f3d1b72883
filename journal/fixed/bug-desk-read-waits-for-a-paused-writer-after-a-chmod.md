# After a chmod, reads waited for a paused writer on another mount

**State** Fixed.

**Found by** An independent tester of the clients (a model). ced2b657 answered at once.

**Seen** An `ftruncate` or a `fallocate` waited for a paused mount, and a third changed the file's mode or group. `cat` then waited too, and on a container's mount so did `ls -l` and `rm`.

**Cause** An answer with new permissions waits until the kernel has taken them. The kernel takes none during those two calls.

**Fix** While a change waits for another client, an open that finds new permissions gets a node of its own, and is judged by those. A reader keeps that node
if the usual one takes no permissions for 2 s. A `stat` does not wait, since it shows the answer itself. [Some calls still wait](../bug-open-waits-for-a-stalled-truncation-after-a-chmod.md).

**Rejected** A bare time limit, after which the kernel would judge by the old mode.

**A failed run** The first fix left hidden callers the usual node for 10 s after any open had been sent back, so a `stat` in a container still waited.
Now none of them gets it meanwhile, and a hidden writer waits before it is sent back.

**Test** `TestAReaderGetsNewPermissionsBesideAStalledTruncation`.

**Cost** Each such open takes 2 s, and a mapping by it sees this mount's stores only as it sees another's.

**Its tester** (a model) made 156 probes, in which no old mode let anybody in, and found [a false ESTALE](bug-fix8-open-goes-stale-after-a-chmod-in-a-container.md).
