# A shard's new leader takes a full quota for empty

**State** Open.

**Found by** An independent tester of the metadata (a model). Line numbers are those of ced2b657.

A quota of 100 MiB and 100 files is used up on one shard, whose crew is then paused. The leader of another shard is restarted.
One mount now saves 90 more frames there, none is refused, and the quota ends at 190%.

**Kind** Other broken promise.

**Promise** S41 and S43. docs/semantics.md, Quotas: the usage "holds through moves and changes of leader", and "a shard that is down counts with its last report".

**Needs** A change of leader while another shard is away. Without an outage the gap is short: on three metas, rolling restarts let one name through, in the one run that tried it.

**Seen** 3 of 3 runs. The control, with the pause but no restart, saves nothing.

**Cause** Only the leader's memory has the other shards' reports. Each leader starts with an empty book (`internal/meta/shard/leader.go:83`), in which "what is not known yet counts as nothing" (`quota/book.go:35`).
`screen` gathers only before a refusal (`quotas.go:125`), and `byteLimits` tells writers of the same false room.

**Proposed fix** Not tried. Keep each shard's last report in the replicated state, or have followers fetch the reports too. Until a leader has a report from every shard that holds a part of a quota, let growth under it wait.
Stored reports alone pass the script, but can be old: gather once before admitting anything. By reading, a shard that has just been added has the same gap.

**Test** `TestReproducers/meta-quota-forgotten-by-a-new-leader`, which is expected to fail.
