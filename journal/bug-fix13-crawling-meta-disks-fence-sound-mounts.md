# Metas' disks that hang for just under 5 s at a time get a sound mount fenced

**State** Open.

**Found by** An independent tester of [the fix for hung disks](bug-check5-hung-meta-disks-fence-sound-mounts.md) (a model).

**Seen** 5 of 7 runs with that fix, 2 of 4 before it, and 0 of 2 at ced2b657. Stalls of 1, 2, 3, 9 and 28 s were right, in one run each.

**Cause** By reading, no stall is long enough for an outage, and a commit across shards takes several of them in a row. The recall's 30 s count all that against the holder.

**Not tried** Counting no time while the holder attends and a leader's entries have waited for over a second. It was found too late to test.

**Test** The reproducer of this name is marked.
