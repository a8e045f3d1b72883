# Half a second take is safe once every frame has been patched

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** Frames 1-2 of four were rendered again, and then a tool patched four bytes of each. The shot was safe, with a snapshot of the first take or without. The last release does the same.

**Cause** Any change moved a frame to the end of its shard's order of writing. So the frames with fewer rewrites seemed to have come last, as after a retry.

**Fix** From level 3 the client flags a change as an amendment while its handle has replaced or added at most half the file's size, and at most 64 KiB. An amendment leaves the file's place in that order, and the inode keeps the mtime from before it, which orders frames of different shards. `sync` and `mirror` carry both.
A tool that stamps by writing every file anew makes the calls of a whole take, and counts as one.
An independent tester of this fix (a model) showed that a stamp still hid a take that only snapshots prove. Against a snapshot of which no frame is unchanged, an amended frame now counts as the old one. A take that changed few bytes shows in the [counts of patches](bug-user-frames-overwritten-in-place-mix-nothing.md).

**Test** frame-history.sh in internal/lab/e2e/mounts, and the two property tests in internal/snapshot/frames.

**Cost** Two more fields in the inode of an amended file, and no request. If a first take's very last write only amends a frame, and a retry has rewritten a whole frame since all were written, it is called mixed.
