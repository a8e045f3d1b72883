# Deleting a snapshot of a deep tree that had been removed stopped the shard for 14 to 18 s

**State** Fixed.

**Seen** A tree of 2,000 levels was removed, and one of its two snapshots deleted, while another client made old versions. A third one's small save took 14 to 18 s.

**Cause** Trimming counted records. In a removed tree, each costs up to three searches on disk for every ancestor.

**Fix** A record counts once more for each 16 KiB of the work that it took, so a command passes its budget by one record at each end at most. The idea is from [the refused work](../refused-work.md).

**Test** `TestTrimmingCountsADeepRecordAsSeveralWhateverIsCached` in `internal/meta/shard/work_test.go`. It failed without the fix, and also compares a replica that has
empty caches with one that has not. The original reproducer says "right": the slowest save took 0.06 s.

**Cost** Such a tree takes more commands to trim. Meta disk format 7.

**Attack** A second reader found by reading that each command trims at least one record at each end, and that the count is the same on every replica. The reproducer says "right" again.
