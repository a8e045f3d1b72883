# Half a second take is safe if it overwrites frames in place

**State** Partly fixed.

**Found by** An independent tester of the check (a model). Its script was lost, so the developer (a model) rebuilt the case from its name and cause.

**Seen** With no snapshot of the first take, `rsync --inplace` of two of four frames left a safe shot.

**Cause** Only a truncation to nothing, a rename or a removal counted as a rewrite.

**Fix** From level 3 the client flags the change with which a handle has replaced every byte that another had closed. The shard cannot tell, since it sees whole objects and no handles.
A take that skips the bytes that are the same still counts for nothing. At first any replaced byte counted, which [refused first takes](bug-fix-patched-first-take-is-mixed.md).
We also counted over half a file or 64 KiB as a rewrite, and let smaller patches of some frames mix a sequence. That was undone: an independent tester (a model) showed that it refused a cut frame that was completed in place, and a whole take with changes on both sides of that size. It also missed patches if a snapshot had a cut frame. The inode's `patched_index` is left from it, and decides nothing.

**Test** frame-history.sh in internal/lab/e2e/mounts. For the rest, internal/lab/e2e/reproducers/testdata/user-frames-overwritten-in-place-mix-nothing/run, which is marked.

**Cost** By reading, with no snapshot a whole take is mixed if it overwrites some frames wholly and others in part.
