# A limited credential learns names from outside its subtrees

**State** Open.

**Kind** Security (a small leak).

**Promise** docs/security.md: a client cannot "read ... anything outside its subtrees", and all else "does not exist for it". Neither leak is among the admitted ones.

**Needs** The raw protocol. The first leak takes a supervisor's credential for one subtree, and more than 256 snapshots in the cluster. The second takes a render credential, and a file that also has a hard link outside.

**Seen** In every run. Catalog gave the name of a hidden directory's snapshot. The caller chooses where a page starts, so it should be able to walk through nearly all of them. The outcome of an empty SetAttr gave the name of the hidden link, which Stat hides.

**Cause** internal/timeline/overview.go:45 returns the next key, which has the snapshot's name, before the check of line 49. internal/shard/driver.go:60 returns outcomes without `scope.shown`. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Make places to resume opaque, by sequence number or sealed under the cluster's secret. Pass every inode that leaves a shard through `shown`, in one place. The outcomes belong to the session's replicated record, so copy them first.

**Test** `TestNoReplyNamesWhatIsOutside` in `internal/lab/hostile/outside_names_test.go`. It is expected to fail.

**Known issue** A hostile client with a subtree can learn names of snapshots and hard links outside it. Keep secrets out of those names.
