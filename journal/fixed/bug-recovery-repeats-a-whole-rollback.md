# A recovery rolled back a shot again, and took later work out of it, though the shot's own crews had lost nothing

**State** Fixed.

**Seen** In the simulation with three crews, in an attack on [the repeat of half-done rollbacks](bug-raft-half-done-rollback-is-served.md). One recovery repeated a torn rollback,
and new frames were saved. Then a crew that had no part in the shot went back to before the rollback. The shot had its old frames again.

**Cause** Shards keep the traces of rollbacks across recoveries. The one that had lost the rollback never got its trace back, so the rollback looked torn for good.

**Fix** The event that ends a recovery names the rollbacks that it has repeated or given up, and the shards drop those traces. A repeat has a trace of its own on every shard,
by which a later recovery finds it torn.

**Test** `TestARollbackThatWasRepeatedIsLeftAloneWhenAnotherCrewGoesBack` in `internal/lab/sim/repeat_test.go`, which fails without the fix.

**Cost** A list of numbers in that event. A rollback that one recovery had to leave half done is not tried again by the next, unless old disks bring its trace back.

**Attack** A second reader read it, and found no fault with a target that spreads to a new shard between two recoveries: only the shards of the undo snapshot are asked for a trace,
and a repeat's snapshot lists its own. That was not tested. Two neighbouring cases were, and both are bugs: a [repeat to the remains of a snapshot](bug-recovery-repeats-a-rollback-to-remains.md),
and a [recovery that begins again after its repeat](bug-recovery-that-begins-again-names-the-wrong-snapshot.md).
