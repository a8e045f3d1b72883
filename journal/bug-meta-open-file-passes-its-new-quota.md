# One mount puts 20 GiB under a quota of 1 MiB, through a file that it had open

**State** Open.

**Found by** An independent tester of the metadata (a model). Line numbers are those of ced2b657.

A program opens a file in a scratch directory, gives it a place under a quota, and calls `posix_fallocate` for 20 GiB. That succeeds, and the 200 MiB that it then writes do too.
It works with `link`, with `linkat` of an `O_TMPFILE`, and with a rename of the file's directory. A rename of the file itself was stopped at the limit.

**Kind** Other broken promise.

**Promise** S41 and S43: one mount stops exactly, and several overshoot by 64 MiB each, holes included. docs/semantics.md lets a mount hear of a new quota "with its next commit". Here the mount's own commit made the link.

**Needs** Plain use, on one mount.

**Seen** 3 of 3 runs, in all three ways. The control, which makes the file under the quota, gets EDQUOT.

**Cause** `client/quota.go:195`: `learnLimits` marks a file as `untold` only if it is in the outcome. A link's outcome lacks a file of another shard, and a directory's rename lacks all files.
With no known quota, `fits` and `mustAnnounce` (lines 332 and 340) allow any size.

**Proposed fix** Not tried. Mark the subject of each link and rename, and all leased files after a directory's move. If the cluster has quotas, ask before any growth beyond `maxUnasked`.
The first alone passes the script, and leaves other mounts' moves and new quotas without a bound.

**Test** `TestReproducers/meta-open-file-passes-its-new-quota`, which is expected to fail.
