# A file with links below very many directories holds up its shard at each change

**State** Open.

**Seen** In a unit test, by the count of work: a file with links at the bottom of 100 separate chains of 2,000 directories takes one command past its budget. It was not timed on a cluster.

**Cause** A command ends [at a budget](bug-security-one-truncation-stops-a-shard.md), but only between searches. One search visits each directory that has been above the file, in the time since it last changed.
Only the number of directories that a user has made bounds that. The count for quotas and the checks of a credential's subtrees climb in the same way. A single event that moves many directories has one search for each.
Former parents that only a deleted snapshot held are climbed again for each move, until they have been trimmed.

**Fix** None yet. The cost is now in proportion to the directories that the user had to make, and no longer a product. Two ways are left. A search could be resumed in a later command, which needs
its frontier in the replicated state. Or a link could be refused once a file has too many directories above it, but a rename of a directory would then have to know every file below.

**Test** `TestOneChangeToAFileStaysWithinABudgetHoweverManyDirectoriesAreAboveIt` in `internal/shard/records/search_test.go`. It is expected to fail.

**Known issue** Each change to a file that has hard links below hundreds of thousands of different directories holds up its shard, for longer the more there are. Only intent builds such a file; remove its links.

**Attack**
