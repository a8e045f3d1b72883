# A shot with half a pass is "Safe to review" if that pass has mixed padding, a trailing version, or is behind a link

**State** Fixed.

**Kind** Wrong answer.

**Promise** `snapshot frames` "exits with 0 only if the snapshot is safe to review" (docs/supervisors.md). The brief: "A snapshot that holds half of a frame sequence ... ruins a review".

**Needs** No fault. One whole pass, and beside it one of three ordinary things: a resubmitted job with another padding, names such as `depth.0001.v003.png`, or a pass that is a symbolic link to a directory.

**Seen** Every time, in all three. With `depth.0001`, `depth.0002`, `depth.3` and `depth.4` it prints "depth.####.png complete", though two such names do not exist.
In the other two the depth pass, with two of four frames (one of them empty in the second), is not mentioned at all. The link leads out of the snapshot, so what is reviewed through it can also change.

**Cause** internal/snapshot/frames/survey.go:195 groups by number and ignores the number of digits. Line 175 drops every name whose last number follows a `v`, pictures too. A link without a number in its name falls through the same switch in silence. (Line numbers are those of 34e1abb.)

**Fix** Files that are padded differently are different sequences, each held to the range. A picture's frame number is its last number that is no version. A picture without a number is checked too, and a symbolic link that may lead out of the tree gives the verdict `unchecked`.

**Test** `TestEveryPictureIsAccountedFor` in internal/snapshot/frames, and frame-ranges.sh in internal/lab/e2e/mounts. The original reproducer passes.

**Cost** Stills are read as well as frames. Any link that leads out of the shot withholds "safe", even one to a script, since the snapshot does not say what it led to. The JSON report has `bad_stills`.

**Attack** A second reader broke the fix in three ways, which are mended, and which `TestEveryPictureIsAccountedFor` showed first.

- **The survey looped until it ran out of memory** on two names such as `notes` and `notes7`. The first has no number, and fitted no padding. `snapshot create` and the console survey too.
- Half a pass was still safe if it had a trailing version and an unlisted format, as `smoke.0001.v003.vdb` or `depth_0001_v003.iff`. A number after a dot now counts in any format, and more formats count as pictures.
  One that is in no such list and has no dot, as `smoke_0001_v003.vdb`, still looks like `sq10_010_v003.nk`, and is no sequence.
- The still `sh010_poster_v2.png` made a whole shot unfinished, as frame 10 of a pass. Alone and outside the range, it is now checked as a still.

The original reproducer passes. Its author saw each new Go test fail without the fix.
A third reader grouped 300,000 directories of random names. Each ended, with every file in one place (`TestGroupsHoldEachFileOnceWhateverItsName` keeps 3,000).
