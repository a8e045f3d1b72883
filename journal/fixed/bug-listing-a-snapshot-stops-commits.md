# Listing a directory in a snapshot holds up commits for all its names of other times

**State** Fixed.

**Kind** Hangs and crashes.

**Breaks** T8.

**Seen** By reading, and then in the records alone. A directory was empty in a snapshot and had 500,000 frames afterwards. Listing it there took 0.18 s in one View, in which the shard applies nothing.
So did a first lookup there, which brings small listings along. If the frames had all been rendered again since, each page took up to 29 ms. A diff stepped over old names in the same way.

**Cause** A page was bounded by the names that it has, and not by those that it steps over. And old names were handed out only when a live one turned up that the snapshot also had.

**Fix** The scan reports each name that it steps over. A View steps over 512, and a list goes on in the next. A lookup leaves such a listing out, and a diff counts those names against its page.
A restore's copy of a sparse file stepped over all the objects written into its holes since the snapshot, in one command. It now counts them against its budget, and goes on in the next command.

**Test** `TestNoViewStepsOverAllThatASnapshotLacks` in `internal/meta/shard`, which fails without the fix. `TestListsAndChangesShowJustWhatEachSnapshotSaw` in `internal/meta/shard/records` checks the new scan against a model, with changes between the Views.
`TestACopyOfASparseFileCountsTheObjectsThatItStepsOver` in `internal/meta/shard` checks the commands of such a copy, and its objects. Without the fix, one command steps over 1,280 objects, with a budget of 64.

**Cost** The call for the empty directory takes as long as before, or a little longer. The page of frames now takes 0.4 ms. A diff may need more pages, and a copy one more command for each 64 objects that it steps over. What Pebble has deleted and not yet compacted is still stepped over unseen.

**Attack** A second reader compared the old scan with the new on 60 random histories of entries and objects, with nested snapshots, deletions and partial trimming: all 828,011 records agreed.
By reading: the one caller of ChangedEntries goes on after an empty page; `listOn` runs only after a View that succeeded, so it hides no error; and each of its Views refuses a deleted snapshot, so trimming cannot shorten a page.
The test fails without the fix. The reader also found the copy of a sparse file, whose fix came later.
Another reader attacked that with `TestACopyIsExactThoughItsShardWritesTrimsAndRestartsBetweenCommands`: every copy was exact, and ended within its bound. The fix's own test fails without the fix.
By reading: the scan yields each index once and a budget is at least 1, so a copy always advances, and never stops at index 0, which would mean that it is done.
What it steps over changes only by commands of the log, trimming included, so replicas stop at the same object. No test compared replicas.
