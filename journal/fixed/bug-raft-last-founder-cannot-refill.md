# The last founder could not refill itself once the other two had been replaced

**State** Fixed.

**Found by** An independent tester of the metas' replication (a model).

**Seen** Started empty, it polled only the founders that had gone, and said that all must be started. The crew stayed down, since another member had restarted.

**Cause** An empty node takes no roster from those that poll it, since they may be of another cluster.

**Fix** One that has set data aside takes the roster of that data's cluster, so rot needs no operator. One that an operator has emptied still cannot tell a stranger, and says to start it with `--join` and the present metas.

**Test** `TestTheLastFounderRefillsFromThoseThatPollIt` in `internal/meta/replica`.

**Cost** None.
