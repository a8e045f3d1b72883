# Mixed takes

These rules were those of levels 2 and 3. [A verdict without guesses](verdict-without-guesses.md) has replaced them, and bd3f0ca6 has their code.

With 5 of 12 frames overwritten by a second take, every frame is there, closed and whole, so `--when-complete` succeeded at once.
We need to know that the sequence was complete before, and to tell that from a first render with stragglers and retries.

| Evidence | Fate |
|---|---|
| A gap in the mtimes | Rejected on paper. A straggler that is retried two hours later leaves the same gap. |
| A mark that the check writes on the directory | Rejected on paper. It needs the right to write, shows in diffs, defeats `--skip-unchanged`, and misses `mkdir .snap/NAME` and schedules. |
| The inode's snapshot context | Rejected on paper. It is lost when a renderer renames a temporary file, as oiiotool does, and is not set if the snapshot expired before the second take. |
| Earlier snapshots | Used. They are exact, and see frames that were removed and written anew, but they expire. |
| A count of rewrites in each inode, with the replaced size | Used. It lasts, and adds no request to a save. A rename hands it on if both files are on one shard. Removing the file loses it. |

**The latest complete snapshot is the wrong base.** A scheduled snapshot from the middle of the second take has every frame too, and against it the finished
take is "rewritten in part". So we walk forward, and move the base only when none of its frames is left. The counts say whether the oldest snapshot that remains is itself mixed.
The base is read only once it matters, since mending a cut frame is no second take. Directories are listed by bisection: 2,000 equal snapshots cost two listings of each.

**Unequal counts are not enough.** A crashed task's retry rewrites frames too. But its last frame is new, or replaces a cut one, so we ask whether the newest frame replaced one of
about the usual size. Our first rule compared the newest frame with the lowest count. That calls a whole take mixed if the take before it had a gap, so we compare with the oldest frame.
Some histories stay alike: a take, a mended last frame and a whole take leave the counts and the order of two takes and a mended last frame. Without a snapshot in between we say mixed.

**`--mixed` does not excuse an emptied pass.** Whoever mends a few frames has not said that a pass may go.

**A pass that a rollback removed is not emptied.** At first we went only by the directory's mtime, which a rollback restores. In a trial with oiiotool, the next take
changed that mtime, and `--when-complete` then waited for a fog pass that had been rolled back. So we also excused a pass if a rollback's own snapshot was the last to hold it, and an older one lacked it. [That excused too much](fixed/bug-field-unrelated-rollback-hides-an-emptied-pass.md).

## A snapshot from the middle of the first take

The first version excused unequal counts if every frame had been written once since some snapshot, and counted a frame that the snapshot lacked as written once. The history checker
then had 3 of 10 mixed sequences called safe (seed 693234318): save 1 and 2, snapshot, save 3 and 4, rewrite 1 and 2. That history is the same as a whole take that follows an
unfinished one and happens to begin with 3 and 4. Nothing can tell them apart, so both are now mixed.

## Clocks that lag

Without a snapshot of the first take, the counts need the order of the frames, and we took that from their mtimes. A second take from a node whose clock lags, or one
copied in with `cp -p`, then looked like a retry within the first, and was called safe. Every time in an inode comes from a client, the ctime too. So an inode now notes
the index of the command that wrote it, and that orders the frames of a shard. A directory's files are on one shard, unless they were moved in. We did not
add a time from the leader's clock, which would order all shards, since that only moves the trust to the metas' clocks.

## Frames that are removed first

| Where the evidence could be | Fate |
|---|---|
| A summary for each sequence in the directory's inode | Rejected on paper. A renderer that removes and writes one frame after another leaves the same summary after a whole take as after its last frame. |
| A key for each removed name, which adds to the next file's count of rewrites | Rejected on paper. Test frames that are cleared out before a full render would make that mixed. Worse, overwriting the other frames would make the counts equal. |
| The same, but void once a sequence's last frame has gone | Rejected on paper. To know that, each removal scans names, and passes over all that were deleted lately. |
| A key for each removed name, with a count and an index of its own in the next file | Used. The old rule runs first, unchanged, so no verdict gets kinder for the new count. Removals are disregarded if all came before the oldest frame was written. |

The keys form a ring of 262,144, so that nothing has to sweep them. A rename leaves one only if the new name contains the old, as for `.bak` or another directory. That keeps saves by rename off it.

A copy gets the counts by one call for each file. Indexes mean nothing in another cluster, so each call also makes its file the last written, and the calls come in the originals' order.
That order holds only within a directory. So a file with no others like it there gets no index, and is placed by its mtime.
