# Deleting a snapshot of a deep tree that has been removed stops the shard for 14 to 18 s

**State** Open.

**Kind** Hang, and a broken promise.

**Promise** The brief: "deletion trimming must stay small and cheap". security.md gives 0.5 s for the heaviest command, and admits this case without a number.

**Needs** No fault. Any writer makes a tree of 2,000 levels with one file of 1,500 objects, and removes it after two snapshots. The newer snapshot is deleted, by a person or by a schedule.
Somebody else makes old versions meanwhile, which raises trimming to 512 records a command. Such a tree is deliberate, or the work of a script that recurses by mistake.

**Seen** On a real cluster, every time. Another mount's small save in an unrelated directory takes 14 to 18 s, against 0.02 s before.

**Cause** internal/shard/records/trim.go:69-77 counts records and not their cost. For each, refile (lines 100-103) climbs to the top three times: in holder, and twice in dirEldest.
A removed directory has no live link, so each step opens a cursor on its old links (holders.go:56), and nothing caches those. internal/shard/trim.go:52 sets the size of a command without looking at how long the last took. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Cache old links as live ones are cached, and search once for each inode or directory in a command. Have the leader size the next Trim by the time that the last one took, starting small for each deleted snapshot.
Better still, count the steps of the climbs in Apply, from the records alone, and end the command at a budget. The trap: that count must not depend on what is cached, or the replicas diverge.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/snap-stall-trim-deep-tree/run`. It is expected to fail.

**Known issue** Deleting a snapshot of a removed tree of thousands of levels stops its shard for many seconds. Keep trees shallow.
