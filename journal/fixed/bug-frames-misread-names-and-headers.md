# Unfinished shots are "Safe to review", and finished ones never are

**State** Fixed.

**Kind** Wrong answer.

**Promise** V1 and V3.

**Seen** Every time. Called safe: a gap in Blender's `depth_v0031001.png`, frames -5 to -1 for 1 to 5, frames still in rsync's `.~tmp~`, a cut DPX whose header understates
its size, a copy that set the size and died, and [half a second take](../mixed-takes.md). Never safe: a shot beside a movie, a thumbnail, UDIM textures, numbered logs, caches or a
temporary file; `beauty.1001.crypto00.png` and `beauty.png.0001`; a render on twos; a padded JPEG; a DPX whose header overstates its size.

**Cause** The last number of any name was its frame's, whatever the file was. A DPX was held to the size that it states, and a JPEG to its last two bytes.

**Fix** The extension gives a file's kind. Each number in a name is ranked by its form, and only then by how many files vary in it. Counting first would be simpler, but
frame 1 of `light1`, `light2` and `light3` would pass for frames 1 to 3. UDIM tiles go by their directory, since 1001, 1002, 1011 and 1012 are also the first frames of a farm
that renders in chunks of ten. A temporary file counts as its missing frame, or else a pass that has only such files would vanish. A hole before a picture's end is a fault.

**Test** `TestAPassOfAnyProgramIsSafeOnlyWithAllItsFrames`, `TestWhatLiesBesideAFinishedShotLeavesItSafe` and `TestNamesThatCouldBeMisread` in internal/snapshot/frames,
shapes_test.go in its `images`, and takes.sh in internal/lab/e2e/mounts. The table of names was written by a model from its knowledge of those programs.
Only OpenImageIO, OpenVDB, ffmpeg and rsync were run.

**Cost** A sparse copy of a black DPX cannot be told from a copy that died after the header, and is not safe. Caches other than OpenVDB are safe without a look at their contents.
