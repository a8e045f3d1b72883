# fsck says "No problems" while two of the three copies of the metadata have rotted

**State** Open.

**Kind** Wrong answer.

**Promise** "`realmfs fsck` reads every copy of everything" (docs/operations.md).

**Needs** Rot on a meta that does not lead. The metas' own scrub should find it within ten minutes or so. It matters when an operator runs fsck to decide that a meta can be wiped or drained.

**Seen** Real processes, every time. With a table spoilt on both followers, fsck exited 0, and status still said Healthy ten seconds later.

**Cause** `audit` (internal/admin/fsck.go:232) asks only each shard's leader. The metas have a method for just this, `replica.Scrub` (internal/replica/host.go:53), but fsck never calls it. Nothing compares the members' states either. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Unless `--quick` is given, call `Scrub` on every meta that has a seat, and count a refusal or a silence as a problem. Comparing a digest of each member's state at one Raft index would also catch replicas that have parted. Not tried.
The trap: that scrub reads 8 MiB/s, so the call needs a long limit. It also changes the `fsck` by which the fault tests judge, so it needs a campaign of those.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/leads-fsck-skips-the-followers/run`. It is expected to fail.

**Known issue** `fsck` reads only the leaders' metadata. Don't take it as proof that the other metas' disks are sound.
