# A drain was accepted, and never ended, if the room was in the wrong failure domains

**State** Fixed.

**Found by** an independent tester of the stores (a model).

**How it showed.** In three domains, a large store was drained whose only neighbour was small. The command hung, and the neighbour was filled.

**Cause.** The check compared the bytes to move with the free bytes of all stores. The drain itself never lets a group span fewer domains.

**Fix.** `rehearseDrain` places every group and column of the leavers on a copy of the planner, with the function that the drain uses, and refuses if one finds no store.
Columns of an earlier code need no place, since their data is moving, unless backups or lost files keep their stripes.

**Tests.** `TestADrainThatIsAcceptedEnds`, on random sizes with three, four and six domains, and `TestADrainDoesNotWaitForBackupsToReleaseWiderStripes`.

**Cost.** A drain that would have waited for a store to return, or for a backup to expire, is refused until then. Writes during a drain can still use up the room that it counted on.
