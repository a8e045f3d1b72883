# fsck says "No problems" while two of the three copies of the metadata have rotted

**State** Fixed.

**Kind** Wrong answer.

**Promise** "`realmfs fsck` reads every copy of everything" (docs/operations.md).

**Needs** Rot on a meta that does not lead. The metas' own scrub should find it within ten minutes or so. It matters when an operator runs fsck to decide that a meta can be wiped or drained.

**Seen** Real processes, every time. With a table spoilt on both followers, fsck exited 0, and status still said Healthy ten seconds later.

**Cause** `audit` (internal/admin/fsck.go:232) asks only each shard's leader. The metas have a method for just this, `replica.Scrub` (internal/meta/replica/host.go:53), but fsck never calls it. Nothing compares the members' states either. (Line numbers are those of 34e1abb.)

**Fix** `fsck` first checks every meta that has a seat (internal/admin/fsck_metas.go). It must answer, must within `--patience` have applied all that any member knew to be committed
when the check began, and must then read all its files. A refusal, a silence or a hung disk is a problem. The reading has no time limit: fsck waits for as long as the node and its disk answer.
`--quick` leaves out only the reading.
The members' states are still not compared with each other. Checksums show that each holds what it wrote, and not that a bug has never made two of them write different things.

**Test** `TestFsckChecksEveryCopyOfTheMetadata` in `internal/admin`, which fails without the fix. The original reproducer, with real processes, now says "right".

**Cost** A full `fsck` takes longer by one second for each 8 MiB of the largest meta. It is no longer clean while a seated meta is down or behind, and waits up to `--patience` for one that is behind.

**Attack** A seat that moved during the check made fsck blame the drained node, and pass over its heir. It now checks the heir instead (two more cases in the test, which failed).
A meta that refills is waited for, up to `--patience`. In storms of real processes with a corrupt meta and a corrupt store, fsck named the meta's rot, and was clean at the next try. The metas' part took 0.2 to 2.7 s.
The long wait after the first storm of `torture --seed 8 --rounds storm,hard-case` is not from this fix: it was 39 s with it, and 40 s at 34e1abb. That storm corrupts a store, so the time includes an fsck, which ended just after a session was fenced for 30 s of silence.
A third reader found that the check ends, since each further round needs a new tenure, and that every seat of the roster gets a verdict. But if only a former occupant answered the last round, fsck went back
to its old roster and dropped the heir's verdict. It now keeps the newest (one more case in the test, which failed).
