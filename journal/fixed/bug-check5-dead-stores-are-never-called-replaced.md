# After a code has narrowed, `status` never calls its dead stores replaced

**State** Fixed.

**Found by** An independent tester of the promises (a model). ced2b657 narrows no code.

**Seen** 4 of 4. Two of six stores died. All data was whole again, but `status` called them "not yet replaced", and advised adding stores (O5, O15). `stores remove` worked at once.

**Cause** By reading, the emptied sets of the old width stay narrow, since dead stores count as domains. So `retireFormer` keeps those as former members.

**Tried** `retireFormer` kept no former member of a column that is whole and idle. That was not enough, since `Map.Idle` takes a dead former member's last report for data. With such reports ignored too, six stores in the simulation were right in 10 of 10 runs.
But with real processes one group of about 30 kept its dead store, for no known reason, so the change was undone.

**The last group** That attempt was repeated with the planner's view logged. Of 13 clusters, 2 kept a dead store. In both, a set of the old width had 110 or 187 bytes in most of its columns, and no stripe.
A stripe was being made as the stores died. Its pieces went to the trash, and a store counts the headers of its trash in the group's size, on purpose, for a week. So the set was never idle.
A wrong guess was that those pieces were still waiting to be handed over. The log showed that each was, at its first offer.

**Fix** A store says when a group has only trash. `Map.Idle` disregards that, and the last report of a former member that is out. `retireFormer` lets such a member go once its column is whole and idle.
A set that a backup needs has pieces outside the trash, so it is not idle.

Letting every dead former member of a whole column go would have been simpler. But while a narrow set has data, such a store's return would widen it, and "not yet replaced" is true.

Of 8 clusters whose stores were then killed while they coded, all called them replaced within 85 s, and 5 of those had trash.

**Cost** One flag in a store's report on each group. A store of an earlier release does not send it, so its trash still counts.

**Test** `TestDeadStoresAreLetGoOnceTheDataHasLeftTheSetsOfAFormerWidth` in `internal/placement`, and `TestTheTrashCountsAsNoCopyUntilItIsRestored` in `internal/store/engine`. The reproducer is in `testdata/fixed`.
