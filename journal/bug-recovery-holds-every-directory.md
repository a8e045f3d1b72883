# A recovery holds every directory in memory

**State** Open.

**Kind** Hangs and crashes.

**Breaks** O22.

**Seen** The comparison of the shards held 10.5 MB for 10,000 directories and 49.9 MB for 50,000, which is 983 bytes for each. Ten million would take 10 GB on the timeline's leader, and the collector lets that double.
We did not run a meta out of memory. If one dies so, the next leader begins the same work, and the cluster stays halted until one has enough.

**Cause** `mend.Job` decides what can be reached by walking the whole tree from the root. It holds each directory five times: as the timeline has it, as an entry, as an inode, in its plan, and in one group's copy of the tree.
It also holds the entry and the inode of each file that a clone or a rollback has made, or that has a name on another shard (`records.Survey`). Those were not measured.

**Fix** None yet. We measured it and weighed these, but built none. [The refused work](refused-work.md) has no cure either.

| Option | Why not |
|---|---|
| Smaller records in place of messages | It would save a factor of a few, and only move the limit. |
| Keep only the directories about which the groups disagree | This is the cure that we would try. But the sound directories below a lost or looping one decide what gets a name in `lost+found`, and in which order moves are safe, so the walk must then ask the shards as it goes. |
| Put the job's maps in a scratch database | It needs disk on a meta that has just lost some, and cleaning up after a crash. |

Both of the last rewrite the code that decides which names a recovery removes, where a mistake loses files. Running out of memory loses none, since a job can be begun again at any point.

**Test** `TestARecoverysMemoryDoesNotGrowWithTheTree` in `internal/mend`. It is expected to fail.

**Cost** None.

**Known issue** A recovery after a loss of metadata takes up to 2 KB of one meta's memory for each directory, and more for files that clones and rollbacks have made. Without that much it cannot finish. Give the timeline's metas enough.

**Attack**
