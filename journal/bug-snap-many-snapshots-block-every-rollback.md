# Any user can stop every listing of `.snap`, diff, clone and rollback in the cluster, in half a minute

**State** Open.

**Kind** Security (denial of service), and a broken promise.

**Promise** semantics.md: `.snap` lists the snapshots, and no limit on their number is given. security.md says that a render node can only "slow it down somewhat". It admits "so many snapshots of one
directory that they cannot be listed", but not that this reaches every other directory, nor that it stops rollbacks.

**Needs** No fault. Any user may take snapshots of the top directory, whose mode is 1777, and the role `render` is enough. It takes about 31,000 with long names.
A script that takes a snapshot for each frame gets there by accident at about 200,000 short ones. Each record also lists its shards, so a large cluster needs fewer. Retention deletes none of them.

**Seen** On a real cluster, every time. Uid 4711 takes 33,000 snapshots of the top in about 30 s. In another user's shot, `ls .snap`, `snapshot diff`, `snapshot clone` and `snapshot rollback` then all give EIO.
Before that, all four work.

**Cause** internal/shard/reads.go:328-341 answers Snapshots with all holders in one message, and wire.go:220 refuses a reply above 8 MiB. A directory's holders include all its ancestors' snapshots.
The whole list is fetched just to check one sequence in client/diff.go:57, internal/mount/restore.go:38 and internal/restore/restore.go:91, and for a test of emptiness in client/restore.go:91. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Page the call, and let it ask for one sequence, or for a directory's own snapshots only. Use those forms in the four places.
client/snapshots.go:265 and control.go's serveList fetch the whole list for each page, so they need the pages too, or a listing takes quadratic time.
The trap: a limit for each directory does not bound the reply, since up to 2,048 ancestors add theirs, and past ancestors too. A limit would also let a user make the schedule's snapshots fail.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/snap-many-snapshots-block-every-rollback/run`. It is expected to fail.

**Known issue** Tens of thousands of snapshots of one directory make `ls .snap`, diffs, clones and rollbacks fail below it. Let only trusted users write to the top directories.
