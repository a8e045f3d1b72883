# `du --snapshots` below the root misses a removed directory's pin

**State** Open.

**Known issue** Wrong answer, by plain use: `du --snapshots` of any directory but the root misses what a pin of a removed directory keeps.

**Found by** A developer (a model), by reading.

This is what is left of [an earlier bug](fixed/bug-ops-du-misses-what-a-purged-shots-take-keeps.md). Nothing records where that directory was.

**Test** None yet.
