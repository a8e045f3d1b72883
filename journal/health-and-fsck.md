# What "healthy" means, and how fsck copes with a moving cluster

**The problem.** Scripts and fault tests wait for `healthy` before they break the next thing.
If it is true too early, the next fault is one too many and data is lost. If it flickers under
load, nobody can use it.

**Options.** The timeline already hears from every store once a second, so one call could answer.
But for some seconds after a store is killed or wiped, the timeline still has its last good
report. We did not build that. `status` asks every node itself, in an order that leaves no gap:
the metas, the timeline, the shards ("has every store been told of all that was committed?"), and
only then the stores ("do you lack anything that you were told of?"). The price is a call to
each node: with 100 stores, one of them and one meta paused, it took 4 s, all of it waiting for
those two.

Under load some third copy or follower is always milliseconds behind. A node that is behind is
asked again for up to a second, against the same goal.

**A figure that is unknown must not reassure.** A script that waits for `trim_backlog == 0` would
be fooled by a sum that leaves out a silent shard. `null` does not help: Go reads it into an
integer as 0. So each silent node adds 1, and `partial` says that the sums are too low.

**fsck** lists a group at the shards and then at the stores. These are not one instant, so a
difference is only a suspicion: a third copy may be on its way, or a release may be waiting out
its grace. We could have paused commits, or listed at a snapshot, but a check must not slow a farm,
and staged and released versions belong to no snapshot. Instead fsck lists the groups with
suspects again, and drops each suspect that is absent once. What stays for 30 s is a problem. A
wrong checksum has no innocent explanation, so it is reported even if the store has mended it by then.

**Ports of local clusters.** A free port is not enough: it may belong to a node that a test has
just killed, and an outgoing connection can take any port in the ephemeral range. So ports come
from below that range, in blocks that are claimed by a symbolic link for as long as the cluster's
directory exists.

**Found by the end-to-end tests.** A meta node started happily on a store's data directory, and the
timeline admitted a store whose address was `..`, after which the cluster could never be healthy
again. Both are now refused.
