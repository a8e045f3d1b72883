# Half a second take is safe if it overwrites frames in place

**State** Fixed.

**Found by** An independent tester of the check (a model). Its script was lost, so the developer (a model) rebuilt the case from its name and cause.

**Seen** With no snapshot of the first take, `rsync --inplace` of two of four frames left a safe shot.

**Cause** Only a truncation to nothing, a rename or a removal counted as a rewrite.

**Fix** From level 3 the client flags the change with which a handle has replaced every byte that another had closed. The shard cannot tell, since it sees whole objects and no handles.
A take that skips the bytes which are the same is a patch, and so is a stamp in a header. Their size does not tell them apart, so the inode counts the handles that have patched it since its last rewrite. A sequence is mixed if some frames have had more patches than others, after those were written.
A handle is no patch if it found the file unfinished. One patch is excused if the frame was too small before, and now fits. If every frame has been saved once since a snapshot, the counts from before that decide, and none do if all those saves were large. `sync` and `mirror` carry the count.

What failed:
- Any replaced byte counted as a rewrite, which [refused first takes](bug-fix-patched-first-take-is-mixed.md).
- Over half a file or 64 KiB counted as a rewrite, and smaller patches mixed a sequence unless every frame had one. An independent tester (a model) showed that it refused a cut frame that was completed in place, and a whole take with changes on both sides of that size. A stamp of all frames hid half a take, and so did a snapshot of a cut frame.
- At first the counts alone decided, and a handle that added more than it replaced was no patch. An independent tester (a model) showed that this passed half a take that grew, and refused a cut frame that was mended with other noise. It also refused a whole take or a stamp after uneven counts, and then missed the next half take.

**Test** frame-history.sh in internal/lab/e2e/mounts, and the two property tests in internal/snapshot/frames. The script used to call a sequence safe whose last frame alone was patched twice. A retake of that frame makes the same calls, so it now demands "mixed".

**Cost** A field in a patched file's inode. A patch of only some frames needs `--mixed`. So may a whole take in place, or a stamp, that follows patches of only some frames.
