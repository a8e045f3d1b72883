# A container's `RWF_APPEND` landed beyond the end, beside a write through another mount of its host

**State** Fixed.

**Found by** a developer (a model) who repeated the tests on busy cores. `TestAnUnseenAppendFollowsAnotherMountsTruncation` failed in 1 of about 14 runs of its package.

**Seen** Another mount had cut a file to `o`, and an append of `new` left two zeros before that. With a `pwrite` to the former end that waited for a third, paused mount of the same host, it happened in 3 of 3 runs.

**Cause** A mount in a container [looks for its caller's write in the host's procfs](bug-unseen-append-after-a-truncation.md). It compared only the inode's number, which other mounts and other clusters use too.
So it found a plain write beside the append, and let the piece pass. The search for the start of a hidden caller's write had the same mistake.

**Fix** Both compare the device too (`writesTo` in `internal/mount/caller/host_writes.go`). The same case was then right in 3 of 3 runs.

**Test** `TestAWriteToTheSameInodeOfAnotherMountIsNotTheCallers`.

**Cost** One `statx` for each waiting write with that number, which sends no request.
