# One truncation of a file with 60 links stopped its shard for 19 s

**State** Fixed.

**Seen** The links' directories had moved to depth 2,000 between different snapshots, and the file's newest snapshot had been deleted. Another mount's small save then took 19 s.

**Cause** Each link had another span, so each climbed the whole chain. That was repeated for each object.

**Fix** That of [the truncation that stopped a shard for good](bug-security-one-truncation-stops-a-shard.md).

**Test** `TestSharedAncestorsAreSearchedOnce` in `internal/realm` (300 steps at most, against 10,298 before) and `TestTheObjectsOfAFileShareOneSearch` in `internal/meta/shard/records`.
Both failed without the fix. The original reproducer says "right": the slowest save took 0.02 s.

**Cost** None beyond that fix's.

**Attack** A second reader checked by reading that the search in order of time skips no stretch, and that a shared search gives each object the holder that its own would. The reproducer says "right" again.
