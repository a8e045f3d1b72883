# After a code has narrowed, `status` never calls its dead stores replaced

**State** Open.

**Found by** An independent tester of the promises (a model). ced2b657 narrows no code.

**Seen** 4 of 4. Two of six stores died. All data was whole again, but `status` called them "not yet replaced", and advised adding stores (O5, O15). `stores remove` worked at once.

**Cause** By reading, the emptied sets of the old width stay narrow, since dead stores count as domains. So `retireFormer` keeps those as former members.

**Not tried** Keeping no former member of a column that is idle and whole. That is safe only if a set that a backup alone needs is never idle.

**Test** The reproducer of this name is marked.
