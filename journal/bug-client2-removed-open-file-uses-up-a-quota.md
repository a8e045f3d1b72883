# A removed open file counts against a quota, so a write into an empty shot gets EDQUOT

**State** Open.

**Known issue** Hang or false error, by plain use: A removed file that is still open counts against a quota.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

**Harm** False error. A frame that is refused also stays unfinished.

**Promise** N131: a file that is open and has no name does not count. S42: space that was freed can be used at once.

**Needs** Plain use, but unusual: an open scratch file is moved into the shot from another shard, removed, and then grows. It lasts until that growth is committed.

**Seen** 2 of 2 runs, in 16 of 16 shots each. The control makes the scratch file in the shot (0 of 16). With `--shards 1` it is right too, and so it is after an `fsync` of the scratch file.

**Cause** From reading: after the removal across shards, the file keeps its `quotas` in the client. `growth` (client/internal/save/quota.go:67) counts its uncommitted bytes, and `askRoomLocked` takes them off the bound that refuses the other file.

**Fix** Clear `quotas` when a file loses its last name. Before a refusal, ask again about the other files whose growth it rests on.

**Test** `internal/lab/e2e/reproducers/testdata/client2-removed-open-file-uses-up-a-quota`, which is expected to fail.
