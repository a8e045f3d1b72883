# One mount in one shot passes a quota on files

**State** Open.

**Found by** An independent tester of the core, by a recorded check (a model). Line numbers are those of ced2b657.

Eight processes of one mount make files, or directories, in the eight pass directories of one shot, under `--files 50`. They end with 51 to 53. It is small, and the least of these finds.

**Kind** Other broken promise.

**Promise** S43. docs/semantics.md: "One mount that writes in one shot stops at the limit exactly." Only several mounts may add "one name for each call that is under way".

**Needs** Plain use, and a shot whose subdirectories are on several shards. That is so in any tree until an ancestor has 8 subdirectories, and in a shot of over 256 directories. With the shot on one shard, 10 of 10 rounds were exact. Bytes were exact too.

**Seen** 2 of 2 runs (4 and 2 of their 10 rounds), and 6 of 9 rounds of an earlier load. The control, one process at a time, is right.

**Cause** internal/meta/shard/quotas.go:120-124. A session's steps take turns only within one leader (`spenders`), and a leader gathers the others' usage only before it refuses. So two shards give the last place away at once.

**Proposed fix** Not tried. Near a limit, have the client send one name under that quota at a time, and the leader gather before it admits. Gathering alone leaves the race.

**Test** `TestReproducers/core-one-mount-overshoots-a-file-quota`, which is expected to fail.
