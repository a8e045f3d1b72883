# The fault test's final reading ran out of its two minutes

**State** No bug.

**Seen** In three of eight runs of seven minutes it took 134 to 175 s, on a machine whose load was 90 to 135 on 32 cores. No answer was wrong, and no single reading broke its limit.

**Cause** The machine. The load had left 210 to 360 snapshots, which three mounts then read one name at a time, at a steady 1.2 to 1.4 ms a name. Nothing stalled.
[The refused work](../refused-work.md) ran two of those lines again with the code of 34e1abb, on eight cores, and they passed with 66 and 79 s. We have not repeated that.

**Fix** None. That work made the reading cheaper: the mount polls its device, reads further ahead in snapshots, and gives the kernel more to keep (its `journal/polling-and-snapshots.md`).
Those are gains in speed, and in the one pair of like runs they gained little (58 and 75 s). We took none of them. The limit is unchanged, and a cluster needs about five idle cores.
It was later late on an idle machine too, and [now reads side by side](../margins-of-the-fault-tests.md).

**Test** None. `TestPromisesHoldUnderFaults` has the same limit.

**Cost** None known.

**Attack**
