# A file with links below very many directories holds up its shard at each change

**State** Open.

**Known issue** Hang or false error: Each change to a file with hard links below very many directories holds up its shard.

**Seen** In a unit test, by the count of work: a file with links at the bottom of 100 separate chains of 2,000 directories takes one command past its budget. On a busy machine the search took 0.5 s, the count for quotas 0.8 s and the check for a frozen tree 0.8 to 1.4 s. It was not timed on a cluster.

**Cause** A command ends [at a budget](fixed/bug-security-one-truncation-stops-a-shard.md), but only between searches. One search visits each directory that has been above the file, in the time since it last changed.
Only the number of directories that a user has made bounds that. The count for quotas and the checks of a credential's subtrees climb in the same way. A single event that moves many directories has one search for each.
Former parents that only a deleted snapshot held are climbed again for each move, until they have been trimmed.

**Fix** None. The cost is in proportion to the directories that the user had to make, and no longer a product. One way was built and taken out again, and three were only thought through.

- *Built:* a search that has spent 4 MiB gives up, and takes the file to be held by the newest snapshot of any directory. That keeps too much and never too little, and the marked test passed.
  But an overwritten object that no snapshot held was no longer released, and would have stayed for as long as a stranger's snapshot. That breaks A3 and V6. The file's context also named the stranger's directory.
  Nor did it end the hold-up: the count for quotas and the check for a frozen tree make the same climb, and neither can guess.
- Trimming could put such a guess right later, a few links in each command. That needs its progress in the replicated state, and an answer that all the file's objects can share. It too would leave the other climbs.
- A command could fail until earlier ones have done the search, as a step of many files does. But a decision, the marks that go with a snapshot and the end of a session all change files, and cannot wait (R1).
  One rename of a directory outdates what was found.
- A link could be refused once a file has too many directories above it. But renames of directories add to those without touching the file, so they would have to know every file below. S44 also promises the depth and the links.

A cure has to serve all who climb from a file's links: the holders, the quotas, a credential's subtrees, a frozen tree and the voiding of leases.

**Test** `TestOneChangeToAFileStaysWithinABudgetHoweverManyDirectoriesAreAboveIt` in `internal/meta/shard/records/search_test.go`. It is expected to fail.

**What is left** Each change to a file that has hard links below hundreds of thousands of different directories holds up its shard, for longer the more there are. Only intent builds such a file; remove its links.

**Attack** None, since no fix was kept.
