# A DPX or TIFF frame that is cut in half is "Safe to review"

**State** Fixed.

**Kind** Wrong answer.

**Promise** "Safe to review: ... each frame in that range is a regular file that is closed, not empty and whole", and `--when-complete` "waits until every frame is there and whole" (docs/supervisors.md). The small print admits that a short one passes, but the verdict and the exit code do not.

**Needs** A renderer or a copy that dies in the middle of a frame, in any format but EXR, PNG and JPEG. On a farm that happens every night.

**Seen** Every time. `frames` prints "complete (contents not checked)" and "Safe to review", and exits with 0. `create --when-complete` takes the snapshot and exits with 0 with no remark at all, so docs/examples/last-task.sh says "Ready for dailies". A cut PNG is caught.

**Cause** internal/snapshot/frames/images/images.go:30 knows three formats. internal/snapshot/frames/report.go:87 ignores `Sequence.Checked`. (Line numbers are those of 34e1abb.)

**Fix** DPX and Cineon are held to the size in their headers, and TIFF and BigTIFF to their directories, strips and tiles. Any other format gets the new verdict `unchecked`, which exits with 1, and `--when-complete` fails on it at once.

**Test** `TestCutDPXAndTIFF` and `TestCineonIsHeldToTheSizeInItsHeader` in internal/snapshot/frames/images, `TestEveryPictureIsAccountedFor` in internal/snapshot/frames, and frames.sh in internal/lab/e2e/mounts. That script used to demand that unchecked frames are called safe. The original reproducer passes.

**Cost** A shot with a sequence of another format (TGA, or caches and numbered logs) is no longer called safe until that lies in an ignored directory. A DPX whose writer never states its size counts as damaged. The JSON report has a new verdict, and `unchecked`.

**Attack** A second reader found that `--when-complete` now failed at once whenever it saw a renderer's temporary file, such as `beauty.1001.exr.tmp`. It fails at once only for a picture or a link now,
and for other formats when nothing else is lacking (`TestARenderersTemporaryFileIsWorthWaitingFor`). frame-ranges.sh then failed once, on the temporary link of `ln -f` beside a whole frame. So those must also stay for 5 s (`TestWaitingEndsOnlyForUncheckedFilesThatStay`). Reading the three parsers showed no cut that passes, apart from a TIFF that ends after a whole page and names no next one.
`TestConsole` now also shows the page the new verdict and a cut still. The original reproducer passes. Its author saw each new Go test fail without the fix.
A third reader read how `--when-complete` waits beside temporary files, and found no way to a snapshot that is wrongly kept.
