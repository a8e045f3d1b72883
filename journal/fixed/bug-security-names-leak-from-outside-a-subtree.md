# A limited credential learns names from outside its subtrees

**State** Fixed.

**Kind** Security (a small leak).

**Promise** docs/security.md: a client cannot "read ... anything outside its subtrees", and all else "does not exist for it". Neither leak is among the admitted ones.

**Needs** The raw protocol. The first leak takes a supervisor's credential for one subtree, and more than 256 snapshots in the cluster. The second takes a render credential, and a file that also has a hard link outside.

**Seen** In every run. Catalog gave the name of a hidden directory's snapshot. The caller chooses where a page starts, so it should be able to walk through nearly all of them. The outcome of an empty SetAttr gave the name of the hidden link, which Stat hides.

**Cause** internal/meta/timeline/overview.go:45 returns the next key, which has the snapshot's name, before the check of line 49. internal/meta/shard/cross_shard.go:60 returns outcomes without `scope.shown`. (Line numbers are those of 34e1abb.)

**Fix** A page of the catalog ends behind a snapshot that it has shown, so the place to resume tells nothing new. The server reads on until it has one to show, a few at a time.
The outcomes of a commit pass through `shown`, as copies. That now also hides the name of a file's only link, if the file was moved out under its writer.

**Test** `TestNoReplyNamesWhatIsOutside` in `internal/lab/hostile/outside_names_test.go`, which fails without the fix. The original reproducer says "right" once that file, whose names it shares, is put aside.

**Cost** With a subtree credential, a copy of each outcome, and one more climb to the subtree for each inode in a reply. That was not timed.

**Attack** A second reader followed every inode that goes into a reply for a client, and each passes `shown`. The client needs only the names of directories that it may see, which stay; a hold-up does without the name. The test fails if outcomes are not filtered.
