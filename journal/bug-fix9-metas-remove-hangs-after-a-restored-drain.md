# After the restore of a drain, `metas remove` and `metas drain` wait in silence

**State** Open.

**Found by** An independent tester of [another fix](bug-ops-restored-drain-blames-the-spare.md) (a model). ced2b657 is right.

**Cause** No seat changes hands until a recovery is accepted. The commands meet that refusal only if the roster does not have the drain already. No fix has been tried. `DrainMeta` could ask before it waits.

**Test** The reproducer of this name is marked.
