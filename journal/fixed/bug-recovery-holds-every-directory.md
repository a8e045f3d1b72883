# A recovery holds every directory in memory

**State** Fixed.

**Kind** Hangs and crashes.

**Breaks** O22.

**Seen** The comparison of the shards held 10.5 MB for 10,000 directories and 49.9 MB for 50,000, which is 983 bytes for each. Ten million would take 10 GB on the timeline's leader, and the collector lets that double.
We did not run a meta out of memory. Had one died so, the next leader would have begun the same work.

**Cause** `mend.Job` decided what can be reached by walking the whole tree from the root. It held each directory five times: as the timeline has it, as an entry, as an inode, in its plan, and in one group's copy of the tree.
It also held the entry and the inode of each file that a clone or a rollback has made, or that has a name on another shard (`records.Survey`). Those were not measured.

**Fix** The job holds only what is in doubt (`internal/meta/timeline/mend/doubts.go`). In a first pass each name adds hashes of the records that should match it to a table of fixed size, and each record takes its own away.
What is left marks the inodes about which the groups disagree, and a few others. A second pass keeps those, with all their names, and the timeline supplies the sound directories above them.
The code that decides what becomes of names is unchanged, and runs on that part. A sound branch stays wherever its parent goes, so leaving it out changes nothing.
The one difference is that a sound branch below a loop is no longer taken out of it when it has the lowest number.

Smaller records would only have moved the limit. A scratch database needs disk on a meta that has just lost some.

**Test** `TestARecoverysMemoryDoesNotGrowWithTheTree` in `internal/meta/timeline/mend`, which failed before. `TestAJobThatLeavesOutSoundBranchesMendsTheSame` damages random trees, and demands the very commands that a job with the whole tree in hand commits. It passed on 20,000 seeds.
`TestPagesListEachDirectoryOnce` in `internal/meta/timeline` covers the reading of its tree.

**Cost** 16 MiB for the table. Every record is read twice, and names and inodes a third time if a directory has lost its inode but not its names. That was not timed.
Memory still grows with the loss, at about 1 KB for each inode in doubt and each directory above one, and with the number of snapshots.
By calculation, one sound inode in a thousand is held too when 100,000 are in doubt, and every other one when a million are. A disagreement is missed by a chance of about one in 2^62, with a new seed for each job.

**Attack** A second reader did not break it. In a throwaway test each of four groups stopped at another moment of one history of moves, hard links (also within one directory), removals and new directories.
On 6,000 seeds, 124 of them with a loop of names, the job committed what one with the whole tree did. No snapshot of a living directory was deleted, and a second job with the whole tree found nothing left to mend.
The same held with a table of 512 cells, in which many sound inodes are in doubt. `TestRecoveries`, whose clients also make clones, passed on 400 fresh seeds with each job's commands compared in that way.
By reading: each pass over the timeline's directories ends before the job changes them, and the timeline admits nothing else that would. A loop always has a link that the timeline disputes. Types were never compared, and still are not.
