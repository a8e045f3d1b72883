# One mount puts 20 GiB under a quota of 1 MiB, through a file that it had open

**State** Fixed.

**Found by** An independent tester of the metadata (a model). Line numbers are those of ced2b657.

A program opens a file in a scratch directory, gives it a place under a quota, and calls `posix_fallocate` for 20 GiB. That succeeds, and the 200 MiB that it then writes do too.
It works with `link`, with `linkat` of an `O_TMPFILE`, and with a rename of the file's directory. A rename of the file itself was stopped at the limit.

**Kind** Other broken promise.

**Promise** S41 and S43: one mount stops exactly, and several overshoot by 64 MiB each, holes included. docs/semantics.md lets a mount hear of a new quota "with its next commit". Here the mount's own commit made the link.

**Needs** Plain use, on one mount.

**Seen** 3 of 3 runs, in all three ways. The control, which makes the file under the quota, gets EDQUOT.

**Cause** `client/quota.go:195`: `learnLimits` marks a file as `untold` only if it is in the outcome. A link's outcome lacks a file of another shard, and a directory's rename lacks all files.
With no known quota, `fits` and `mustAnnounce` (lines 332 and 340) allow any size.

**Fix** The answer to a commit names what it has moved across the edge of a quota. The client then asks again before its next write to that file, or to any open file if it was a directory.
For others' moves and new quotas, a client in a cluster with quotas asks before a file grows by over 64 MiB beyond its size at the last answer.

**Test** `TestAnOpenFileObeysAQuotaThatItHasComeUnder` in `client`, which failed without the fix in each way.

**Cost** Those questions, each of which waits for the mount's queued commits.
