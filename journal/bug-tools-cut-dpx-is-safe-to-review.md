# A DPX or TIFF frame that is cut in half is "Safe to review"

**State** Open.

**Kind** Wrong answer.

**Promise** "Safe to review: ... each frame in that range is a regular file that is closed, not empty and whole", and `--when-complete` "waits until every frame is there and whole" (docs/supervisors.md). The small print admits that a short one passes, but the verdict and the exit code do not.

**Needs** A renderer or a copy that dies in the middle of a frame, in any format but EXR, PNG and JPEG. On a farm that happens every night.

**Seen** Every time. `frames` prints "complete (contents not checked)" and "Safe to review", and exits with 0. `create --when-complete` takes the snapshot and exits with 0 with no remark at all, so docs/examples/last-task.sh says "Ready for dailies". A cut PNG is caught.

**Cause** internal/frames/images/images.go:30 knows three formats. internal/frames/report.go:87 ignores `Sequence.Checked`. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Check DPX and Cineon by the size in their headers, and TIFF by its strips or tiles. For formats that remain unknown, give a verdict of its own that is not "safe" and does not exit with 0, unless the user has accepted that with a flag or beside the range.
Withholding "safe" made the reproducer pass. The trap: `--when-complete` first looks with `NamesOnly`, where nothing is checked, and must fail at once on an unknown format, not wait for ever.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/tools-cut-dpx-is-safe-to-review/run`. It is expected to fail.

**Known issue** A cut DPX or TIFF frame is called safe to review. Don't trust the verdict where it says "contents not checked".
