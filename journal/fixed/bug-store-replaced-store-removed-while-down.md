# `stores remove` let a store go that was down and had the last copy

**State** Fixed.

**Seen** In a test of the planner. A store was away for long enough to be replaced, and then all members of one of its old groups died. It could be removed, and a removed store is
turned away when it starts, and told to empty its directory.

**Cause** Only a store that is up can say what it holds, and the map forgets a member once it has been replaced.

**Fix** No store that is down can be removed while a group has no member up, or lacks versions that no store can give.

**Test** `TestAStoreThatIsDownIsNotRemovedWhileAGroupLacksItsData` in `internal/placement/domains_test.go`, which was seen to fail without the fix.

**Cost** While data is missing, even a dead store that never had a part in it can only be drained. After `fsck --give-up`, remove the dead stores in one command.
A refusal takes 5 s, since the command waits out reports of versions that had no source for a moment.

**Attack** A second reader drained and removed a dead store in the simulation while four clients overwrote files. It went through at once, three times of three.
But members that are still listing their group, as on new disks, do not know yet what they lack, and the store could be removed meanwhile. Now each group must also have a member that is up and not behind.
`TestAStoreThatIsDownIsNotRemovedBeforeAGroupKnowsWhatItLacks` was seen to fail without that. So a dead store cannot be removed just after all members of a group have restarted.
Another reader read that change, and found nothing.
