# One mount writes 19 MiB into a quota of 10 MiB, after it has linked a file in from another shard

**State** Open.

**Known issue** Wrong answer, by plain use: One mount can pass a quota after it has linked a file in from another shard.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

**Harm** Other: a wrong success. The excess can be the size of the linked file, up to the 64 MiB after which the mount asks again.

**Promise** S43, and docs/semantics.md: "One mount that writes in one shot stops at the limit exactly."

**Needs** Plain use: a file in the shot is open for writing, and the same mount hard-links another into the shot. Waiting 2 s does not help. After a rename the excess is smaller (64 KiB here).

**Seen** 2 of 2 runs, in all 8 links and all 8 renames. The control links first (1 of 1 right). With `--shards 1` it is exact too.

**Cause** From reading: the answer to a step across shards lacks the limits of the other shard's file (client/internal/save/quota.go:129). `learnLimits` doubts only the file that was moved (:116-121).
So `Session.room` keeps what was free before the link, and the open file spends that.

**Fix** When `Regrouped` is not empty, forget the rooms, and have every open writer ask afresh, as after a directory's move.

**Test** `internal/lab/e2e/reproducers/testdata/client2-one-mount-passes-a-quota-after-a-link`, which is expected to fail.
