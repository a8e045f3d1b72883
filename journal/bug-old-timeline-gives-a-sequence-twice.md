# A timeline on old disks gives one sequence to two snapshots

**State** Open.

**Known issue** Lost data, by several faults: A timeline on old disks can give a second snapshot the sequence of a lost one. The recovery keeps only the first.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

This is what is left of [an earlier bug](fixed/bug-recovery-deletes-what-is-left-of-snapshots.md).

**Test** None yet.
