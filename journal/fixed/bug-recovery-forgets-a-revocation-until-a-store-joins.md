# A forced recovery forgets a revocation until a store has joined

**State** Fixed.

**Found by** A known limit, which an independent reviewer (a model) judged to have a fix.

**Seen** With the timeline on old disks and the stores down, a revoked credential got sessions, read names, and could give an administrator's commands. The stores refused it throughout.
In the simulation the revocation also stayed lost when the stores did join, if the leader's calls to them failed.

**Cause** The timeline gets lost revocations back from the stores' notes only as they join. It asked each once, for a second, and counted it as joined without an answer.

**Fix** From the beginning of a recovery until most stores have joined or been removed, the timeline and the shards answer only a server's credential, and calls for the status.
A revocation is confirmed only once most stores have it. A store now brings its note along. A shard asks the timeline once in each era, and fetches the roster before it serves a caller without a session.

**What failed** The first fix held back only sessions, since an administrator may have to remove the dead stores. But a revoked one could thus remove all who knew. That step now takes a server's credential, whose holder has the cluster's secret anyway.

**Test** The four in `internal/lab/sim/lost_revocation_test.go`. Each failed without its fix.

**Cost** With TLS, mounts and commands wait for those stores, and `stores` commands are refused meanwhile, unless they have a server's credential.
A revoked credential can read the status until then. Before a recovery has begun, metas on old disks cannot know of the revocation at all.
