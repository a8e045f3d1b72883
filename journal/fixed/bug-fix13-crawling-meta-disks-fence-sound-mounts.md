# Metas' disks that hang for just under 5 s at a time get a sound mount fenced

**State** Fixed.

**Found by** An independent tester of [the fix for hung disks](bug-check5-hung-meta-disks-fence-sound-mounts.md) (a model).

**Seen** 5 of 7 runs with that fix, 2 of 4 before it, and 0 of 2 at ced2b657. Stalls of 1, 2, 3, 9 and 28 s were right, in one run each.

**Cause** By reading, no stall is long enough for an outage, and a commit across shards takes several of them in a row. The recall's 30 s count all that against the holder.

**Fix** A leader notes when an entry has waited for over a second, and the metas' reports spread that. Until 5 s after it, [no time counts](../recalls-and-progress.md) against a holder that polls.

With that the reproducer was right in 3 runs of 3, and in one more with mounts of bd3f0ca6 beside the new servers.

**Cost** A wedged mount that still polls keeps its files for as long as the disks crawl.

**Test** The reproducer of this name, `TestAGroupIsSlowWhileItsEntriesWait` in `internal/meta/replica`, and `TestSlowServersStopTheClockOfARecallAndDoNotResetIt` in `internal/meta/shard`.
