# A shot with half a pass is "Safe to review" if that pass has mixed padding, a trailing version, or is behind a link

**State** Open.

**Kind** Wrong answer.

**Promise** `snapshot frames` "exits with 0 only if the snapshot is safe to review" (docs/supervisors.md). The brief: "A snapshot that holds half of a frame sequence ... ruins a review".

**Needs** No fault. One whole pass, and beside it one of three ordinary things: a resubmitted job with another padding, names such as `depth.0001.v003.png`, or a pass that is a symbolic link to a directory.

**Seen** Every time, in all three. With `depth.0001`, `depth.0002`, `depth.3` and `depth.4` it prints "depth.####.png complete", though two such names do not exist.
In the other two the depth pass, with two of four frames (one of them empty in the second), is not mentioned at all. The link leads out of the snapshot, so what is reviewed through it can also change.

**Cause** internal/frames/survey.go:195 groups by number and ignores the number of digits. Line 175 drops every name whose last number follows a `v`, pictures too. A link without a number in its name falls through the same switch in silence. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Let no picture and no link go unaccounted for. Hold a sequence to one padding, and count other spellings as missing. Take the last number that is not a version for the frame's. Report a link to a directory, and withhold "safe" unless it stays within what was surveyed or is ignored.
The trap: unpadded numbers (9, 10) and overflowing ones (9999, 10000) are one sequence, and `comp_v003.nk` must stay none.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/tools-half-a-pass-is-safe-to-review/run`. It is expected to fail.

**Known issue** Half a pass is called safe to review if it has mixed padding, a version after the frame number, or lies behind a link. Name frames `NAME.####.EXT`, in real directories.
