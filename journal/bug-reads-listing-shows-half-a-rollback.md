# One listing shows half of a rollback

**State** Open.

**Kind** Wrong answer, and a broken promise.

**Promise** A rollback "is atomic. Every lookup, listing and snapshot sees the state before or the state after" (docs/semantics.md; R16: no reader sees half of it).

**Needs** No fault. A directory of more than 512 names, as a frame sequence often is, is being listed while it is rolled back. A program that works on each name as it reads it keeps its listing open for long.

**Seen** Every time. One `readdir` loop over 1,200 frames gave 512 names of take 2 and 688 of take 1, without an error. With 100 frames it is right.

**Cause** A listing is fetched in pages of at most 512 names (internal/shard/reads.go:23), as the program reads on (`listing.fetch`, internal/mount/dir.go:46).
`checkSettled` holds a page back only while the switch lasts. Nothing ties a page to those before it. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Fetch all pages at the first read, since the mount keeps every name of an open listing anyway. Let each page carry the number of the last restore that switched there, or the
directory's mtime and ctime, and start again if a restore came between two pages. Where a listing is too long for that, fail the next page with ESTALE. This reproducer accepts either.
The trap: fetching all pages at once is not enough alone, because a switch can fall between two of them. Starting again at *any* change would never end in a busy shot.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/reads-listing-shows-half-a-rollback/run`. It is expected to fail.

**Known issue** A listing of more than 512 names can show half of a rollback. List again afterwards.
