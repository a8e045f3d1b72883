# `stores remove` let a store go that was down and had the last copy

**State** Fixed.

**Seen** In a test of the planner. A store was away for long enough to be replaced, and then all members of one of its old groups died. It could be removed, and a removed store is
turned away when it starts, and told to empty its directory.

**Cause** Only a store that is up can say what it holds, and the map forgets a member once it has been replaced.

**Fix** No store that is down can be removed while a group has no member up, or lacks versions that no store can give.

**Test** `TestAStoreThatIsDownIsNotRemovedWhileAGroupLacksItsData` in `internal/placement/domains_test.go`, which was seen to fail without the fix.

**Cost** While data is missing, even a dead store that never had a part in it can only be drained. After `fsck --give-up`, remove the dead stores in one command.
A refusal takes 5 s, since the command waits out reports of versions that had no source for a moment.

**Attack** None yet. A second reader made this fix.
