# A snapshot is "Safe to review" although the middle of a frame has been given up as lost

**State** Fixed.

**Kind** Wrong answer.

**Promise** docs/supervisors.md: `frames` "exits with 0 only if the snapshot is safe to review", which means that each frame is "closed, not empty and whole".

**Needs** All three copies of one MiB are lost, which is beyond P4. But the cluster knows of it, and the supervisor is not the operator who saw fsck's list.

**Seen** Real processes, every time. fsck lists the frame, and reading it gives EIO. `snapshot frames` calls the sequence complete, and exits 0.

**Cause** The check reads only the start and the end of a frame (internal/snapshot/frames/images/images.go:35), and nothing tells it which versions were given up. (Line numbers are those of 34e1abb.)

**Fix** Before it reads a picture, the check asks whether any of its versions has been given up (`File.GivenUp`, and the shards' new method `Losses`). If so the picture counts as damaged, in the command and in the console.
The answer is never cached, since a version can turn up again.

**Test** `TestAGivenUpFrameIsNotSafeToReview` in `internal/lab/e2e`, which was seen to fail without the fix, and `TestAFileCountsAsGivenUpUntilACopyTurnsUp` in `internal/lab/sim`. The original reproducer passes.

**Cost** For each picture, one more message to the mount, and a call to its shard. The protocol between commands and mounts is now control 6. Any credential may call `Losses`, of a file that it may see, or with names that it must already know.

**A loss that nobody has given up** stayed unnoticed at first, since the check read only the ends of a picture. Now a survey that has found no fault ends by reading every frame and still from the stores (`File.Probe`).
Our first version read through the mount, whose caches hid the loss from whoever had checked the shot before. With three rotten copies and no `--give-up`, the real command waited, as `cat` does, until we ended it after 60 s.
`TestAGivenUpFrameIsNotSafeToReview` covers that too. The cost is a full read for each safe verdict, also across a distant site's link and in the console, which gives up on a shot after three minutes.

**Attack** A second reader found that the check walked every hole of a picture, so [a sparse one held it up](bug-frames-check-walks-every-hole.md). That is fixed, and the console has `TestAGivenUpFrameCountsAsDamaged`.
`Losses` changes nothing and tells one bit. The hostile tests now see it refuse a hidden file.
