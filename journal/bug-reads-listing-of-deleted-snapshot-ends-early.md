# A listing of a snapshot that is being deleted ends early, and reports success

**State** Open.

**Kind** Wrong answer.

**Promise** Readers inside a deleted snapshot "go on with what is cached, and get ENOENT or ESTALE for the rest" (docs/semantics.md). A listing gets neither, and shows half of a frame sequence.

**Needs** No fault. A program lists a snapshot, or has its working directory in one, while somebody or a schedule deletes it. With 2,000 snapshots that expire all day, that will happen.

**Seen** Every time. A listing that was under way ended after 512 of 1,200 names, without an error. `ls` in a directory of 40 names printed nothing, and exited with 0.
A copy or a `rsync --delete` that is driven by such a listing cannot know that it is short.

**Cause** `status` turns ESTALE into ENOENT for every directory (internal/mount/request.go:133), and `readDir` returns that (dir.go:97). The C library takes ENOENT from `getdents`
for the end of the listing. That is right for a removed directory, which was empty. A directory in a deleted snapshot was not, nor was one that has left a limited mount's subtree. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Let a listing give ESTALE unless the directory is known to have been removed. With ESTALE for directories in snapshots, this reproducer passes.
The trap: the shard gives the same error for a hidden live directory as for a removed one (internal/shard/scope.go:23), so a limited mount needs ESTALE for live directories too.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/reads-listing-of-deleted-snapshot-ends-early/run`. It is expected to fail.

**Known issue** A listing of a snapshot that is deleted meanwhile ends early, without an error. Hold a snapshot while you copy it.
