# Rot that a meta meets beside a dead one stops their crew

**State** Open.

**Found by** A known limit, which an independent reviewer (a model) judged to have a fix.

**Seen** A member that reads a bad block sets all its data aside, and cannot refill until the third is back. The data is only renamed.

**Cause** Unlike [the scrub](bug-raft-comparison-meets-rot.md), a compaction, a command or a state transfer does not ask whether the others can do without it.

**Fix** Not tried. Keep the log and the vote while no majority without it is whole, as an outvoted replica does. The process must then outlive the failed read.

**Test** `TestRotBesideADeadMemberCostsNoDisk` in `internal/meta/replica`, which calls what Pebble would. It is expected to fail.
