# A rollback that was resumed while it switched names ended half done, said ENOENT, and deleted its undo snapshot

**State** Fixed.

**Seen** In the simulation, with 33,000 snapshots of the top and a change of the timeline's leader: 64 of 100 frames were gone, and the rest not rolled back.

**Cause** Each resumption fetched all the snapshots that hold the source, and took a reply that was too large for "not held". The timeline accepted that refusal in any stage.

**Fix** The check asks about the one snapshot (`SnapshotsRequest.sequence`), and only while the restore is building. The timeline rejects a refusal of a restore that is switching,
and the leader tries again. Every other refusal is now an abort, which discards whatever an earlier leader has built.

**Test** `TestARollbackThatIsSwitchingIsNeverRefused` in `internal/lab/sim/resumed_refusal_test.go`, and `TestARefusalDoesNotEndARestoreThatIsSwitching` in `internal/meta/timeline/restore_test.go`.
Both failed without the fix. The original reproducer failed at 34e1abb, and passes unchanged.

**Cost** Protocol. A restore that is refused after it has begun stays in `status`, as aborted, until every shard has been asked to discard its copies. Meanwhile it counts among the 64 that may run.

**Attack** A second reader looked for a refusal that could recur while switching, and so be retried for good, and found none: the others follow from the two snapshots, or from snapshots that are delayed meanwhile.
By the code, 64 refusals while some shard is down make further rollbacks wait for that shard; the client's own check makes refusals rare. The test passed 40 times and under the race detector, and the original reproducer passed.
