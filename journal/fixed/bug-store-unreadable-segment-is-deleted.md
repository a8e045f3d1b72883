# A store that could not read a segment as it started deleted that segment, and the patches of what it held

**State** Fixed.

**Seen** In tests of the engine, reads of a segment gave EIO during a rebuild, or during the replay after a power cut. Once the disk was well again, the versions were gone.

**Cause** Records that could not be read were passed over, so their segment looked like garbage.

**Fix** Such a segment gets a mark, `N.seg.unread`, and is kept until a rebuild has read it or an operator removes the mark. The engine also [becomes wary](bug-store-rebuild-deletes-what-it-misread.md).

**Test** `TestASegmentThatCouldNotBeReadIsNotTakenForGarbage` and `TestPatchesOfAnUnreadSegmentAreNotTakenForGarbage` in `internal/store/engine`. Each was seen to fail without its half of the fix.

**Cost** The segment takes its space until an operator acts, and the others until the store has caught up.

**Attack** The first fix was the mark alone. A second reader appended to a version in the unreadable segment. The append lay in a sound segment, could not be entered without its base,
and was deleted, after a rebuild and after a replay. Hence the wariness. Another reader read that change, and attacked [the wariness](bug-store-rebuild-deletes-what-it-misread.md); the mark itself held no surprise.
