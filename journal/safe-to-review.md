# Safe to review

We tried the console as a supervisor would. It said "Safe to review" for a snapshot with 11 of 24 beauty frames, one of
them cut short. The check knew only of gaps, empty files and open files. Now "safe" needs a known range and whole frames.

**The range is an extended attribute.** Snapshots and clones keep attributes already, so no server changed.
A file in the shot would do that too, but it would show in listings. A field in the snapshot's record would also
keep a range that is inherited from above the snapshot's directory, but each `mkdir .snap/NAME` would have to climb the
tree first. We built only the attribute. Its price is that such a range is read as it is at the time of the check.
Within a snapshot we climb by inodes and not by the path, since a directory may have been moved since.

**Without a range the verdict is never "safe".** Holding sequences against each other finds the case above, but two
passes that both stop at frame 11 look complete.

**Frames are checked from their ends.** Decoding would read every byte, and Go has no EXR reader in its standard library.
An EXR writer fills in its table of offsets last, so a crash leaves zeros there, and a cut leaves a last chunk that
runs past the end. The table's length depends on compression, tiling and mipmap levels. We avoid all of that, since the
table ends where the lowest offset points. A JPEG may hold a thumbnail with an end marker of its own, so we pass over its
segments before we look at the last two bytes. The tests cut 17 kinds of file that OpenImageIO wrote, at hundreds of places each.

On a busy machine, 1,000 EXRs of 1.1 MB took 0.50 s from a mount that had not seen them, and 0.25 s the second time.
The warning at `create` still reads no frame, because taking a snapshot should not come to wait for a store.

**`--when-complete` looks at the live tree first.** Taking and deleting a snapshot for every look would be simpler, but
it would load the timeline all night, and a render node's credential may not delete. The live tree is not read at one
instant, so only the check of the snapshot counts. A test swaps a whole and a cut frame as fast as it can; it fails if
that second check is removed. In one trial the command returned 0.22 s after the last frame was written.
A snapshot cannot be renamed, so one that fails its check is visible under its name for a moment.
