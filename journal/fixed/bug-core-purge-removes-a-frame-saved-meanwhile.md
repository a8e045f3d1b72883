# A purge removed a frame that was saved while it ran, and reported success

**State** Fixed.

**Found by** An independent tester of the core (a model).

**Seen** Another mount saved a frame by rename into the page of names that the purge had in hand. The frame went, and the purge exited with 0.

**Cause** The mount compared a page with the survey, and then removed each file by its name alone. Whatever the mount left was unlinked after a `stat`, in two steps too.

**Fix** Every removal goes through the mount, and tells the shard the inode, the contents and the tree that it expects. The survey now notes each file's generation too. The second way, by `unlink`, is gone.

**Cost** A file that is open for writing stops a purge after 5 s, where it used to be removed. The command needs a mount of its own release. Until the cluster is at level 5, the mount checks just before each removal.

**Test** `TestNothingGoesThatChangesAfterItWasExamined`, "purge". It holds the removal up by an open file, and saves then.
