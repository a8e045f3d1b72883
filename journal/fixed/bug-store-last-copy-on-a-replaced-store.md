# A running store had the last copy, but reads hung, fsck called the copy needless, and `stores remove` let it go

**State** Fixed.

**Seen** A store came back after it had been replaced, and after the three members of one of its old groups had died.

**Cause** Such a store was listed again only when a member reported a version without a source, and no member was up. `fsck` did not count copies outside the group.

**Fix** It is also listed again when fewer than two members are up. A removal is judged by the map as it is about to be, so it cannot slip in before that.
`fsck` counts an outsider's copy, and calls it needless only if the group has two.
Listing it whenever a group is not whole would recall each store that has just been drained, while it still drops its copies.

**Test** `TestAStoreThatMayHaveTheLastCopyIsListedAgainAndCannotBeRemoved` in `internal/placement`, `TestFsckCountsTheLastCopyOnAnOutsider` in `internal/admin`,
`TestAReplacedStoreGivesTheLastCopyWhenNoMemberIsUp` in `internal/lab/sim`.
Each was seen to fail without the fix, and the original reproducer now passes.

**Cost** None known.

**Attack** A second reader reran the reproducer. A removal cannot slip in before the store's first report, since the timeline then puts it off. A store that was still down
[could be removed](bug-store-replaced-store-removed-while-down.md), which is now refused. By the code, a version that has no source for a moment can list a store again that has just been drained.
That was not seen, but `stores remove` now tries for 5 s before it takes a refusal.
