# A snapshot is "Safe to review" although the middle of a frame has been given up as lost

**State** Open.

**Kind** Wrong answer.

**Promise** docs/supervisors.md: `frames` "exits with 0 only if the snapshot is safe to review", which means that each frame is "closed, not empty and whole".

**Needs** All three copies of one MiB are lost, which is beyond P4. But the cluster knows of it, and the supervisor is not the operator who saw fsck's list.

**Seen** Real processes, every time. fsck lists the frame, and reading it gives EIO. `snapshot frames` calls the sequence complete, and exits 0.

**Cause** The check reads only the start and the end of a frame (internal/frames/images/images.go:35), and nothing tells it which versions were given up. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. The shard has the list of given-up versions. Let it mark a file that uses one, in the attributes that `frames` reads anyway, and report that frame as damaged. Not tried.
The trap: a version can turn up again, so the mark cannot be part of what a mount keeps of a snapshot for ever.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/leads-given-up-frame-is-safe-to-review/run`. It is expected to fail.

**Known issue** A frame whose middle `fsck --give-up` gave up is called safe to review. Pass fsck's list on to the supervisors.
