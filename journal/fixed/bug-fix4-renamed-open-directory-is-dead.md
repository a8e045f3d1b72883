# An open directory that was renamed was listed as empty

**State** Fixed.

**Found by** An independent tester of [a fix](bug-fix3-returned-directory-is-dead.md) (a model). ced2b657 was right.

**Seen** Another mount swapped an open directory for an empty one during a local `rmdir`, beside a `stat` of the new name. Under that name it then listed nothing, and a new file gave ENOENT.

**Cause** The kernel checks a cached name without the parent's lock. So the node followed the rename during the `rmdir`, which no longer found it among the displaced ones, while the kernel marked it as dead.
By reading, a dead node could also be handed out if it had returned during the removal, by a guide, or after a remount.

**Fix** One rule. A node remembers every name that it leaves. An `rmdir` or a rename onto a name counts against the node that has it,
and all that have left it, unless the calling thread has looked the name up since. No lookup gives such a node, and a remount carries the mark.

**Rejected** Marking every node that ever had the name. A plain reuse of a former name would then cost a renamed directory its node, and so its locks.

**Test** `TestNoLookupGivesADirectoryThatTheKernelMayTakeForDead` and `TestADirectoryKeepsItsNodeWhenItsFormerNameIsUsedAgain`.
The tester's script, which needs a race, is in `internal/lab/e2e/reproducers/testdata/fixed`. It failed at try 3 before, and passed 413 tries after.

**Cost** Each lookup takes the table's lock once more. A descriptor from before the race still has the dead node, as in ced2b657: nothing takes the kernel's mark away.

**Since** The mount knows [which node the kernel marks](../expected-inodes.md), and the list of former names has gone.

**Its tester** (a model) tried 100 moves and reuses of a name, but not the race itself, and found nothing new.
