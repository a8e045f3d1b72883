# With the right disks back, new shows stayed in lost+found

**State** Fixed.

**Kind** Lost data.

**Found by** An independent tester of the operator's tools (a model).

**Seen** One of two crews ran on old disks by mistake, and got its right ones back. 4 of 8 new directories had left their paths. Files that were moved across the crews did too, and such hard links were gone.

**Cause** The first recovery took from the sound crew each entry and link whose other half the old disks lacked, and kept no record.

**Fix** Each shard lists what a recovery takes away, until that is accepted (`internal/meta/shard/taken_names.go`). A later recovery puts back each half whose other half has returned, and drops the name in lost+found (`internal/meta/timeline/mend/returned.go`).
A name that was given to something else meanwhile stays with that, unless only the wrong disks had it. Our first try missed files on the root's shard, since a survey leaves out names within one shard.

**Test** `TestEveryNameIsBackWithTheRightDisks` in `internal/lab/sim`, which failed without the fix.

**Cost** It needs level 3. A key for each half, all deleted in one command. An empty `/lost+found.ERA` may stay.
