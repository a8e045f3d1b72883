# Every mount gets ENOSPC while a third of the space is garbage, on disks larger than the manual asks for

**State** Fixed.

**Promise** docs/operations.md: the stores' disks need "four times the data", garbage included. docs/reliability.md: ENOSPC needs "a full disk".

**Needs** No fault. The data takes more than half of each store, and is overwritten here and there while clients keep writing. Scattered deletions should do the same. The size of the cluster does not matter.

**Seen** Every time. One file of 600 MiB, on three stores of 1 GiB, is overwritten in place at 12 MiB/s. After about 250 MiB, a third of the further writes get ENOSPC, and so do saves of 1,000 bytes on another mount. In order, none do.
By hand, a second way: one file of 32 MiB, overwritten at full speed on stores of 1,200 MiB, got ENOSPC 213 times in 40 s. Through a mapping, the 15th pass was lost whole. All the space came back within 6 s of the end.

**Cause** A busy store leaves a segment alone until half of it is garbage, and lowers that bar only once it is full (internal/store/engine/compact.go:161). But "full" is also what makes clients refuse writes (client/write.go:120).
So compaction begins only when programs are failing, and stops as soon as they no longer are. `stats` (space.go:141) counts garbage as used.
In the second way, overwritten data stays for `releaseGrace` (internal/meta/shard/notices.go:19) and a few seconds more, and nothing slows a writer meanwhile. (Line numbers are those of 34e1abb.)

**Fix** A `write` that the stores refuse now waits while room is on its way back ([the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md)). A store counts versions that were staged lately, what the shards
are about to release (queued releases, deleted snapshots, truncations, removed files that nobody has open), and garbage that it can compact. After a refusal it compacts as if it were full, and keeps no spare segments.

**Test** `TestScatteredOverwritingWaitsForCompaction` in `client/room_test.go`. It failed without the fix. The original reproducer passes.

**Cost** Compaction still begins in earnest only when the store is full, so writers then pause for it.

**Attack** A second reader attacked it with [the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md), and reran the original reproducer, which passes.
