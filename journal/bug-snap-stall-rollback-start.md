# The start of a rollback stops the whole shard for about 20 s if many deep files are open for writing

**State** Open.

**Kind** Hang, and a broken promise.

**Promise** security.md gives 0.5 s for the heaviest command, and admits this case without a number. semantics.md: a rollback "harms no writer of a file outside PATH".

**Needs** No fault. Any writers keep 24,000 files open 2,000 levels below a shot, and a supervisor rolls the shot back. The limit is 65,536 files for each session, with any number of sessions.
Ordinary shallow files cost far less, so this takes intent. Files with 128 KiB of extended attributes would also make the one command hold gigabytes on every replica. That was not run.

**Seen** On a real cluster, every time. Another mount's small save in an unrelated directory takes 17 to 22 s, against 0.02 s before.

**Cause** internal/shard/restore.go:70-86. In one event, voidLeases reads every leased or marked inode of the shard and climbs its ancestors. It rewrites each that is within the target, which climbs them again.
weight.go:124-144 gives that event no weight, and could not split it anyway. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Void in paced commands, between the freeze and the undo snapshot: the freeze is one entry, each shard reports when it has voided all, and a second entry takes the undo snapshot.
A frozen tree grants no new lease, so the set is fixed. A cheaper step is to remember, for each parent directory, whether it is within the target and which snapshot holds it.
The trap: sweeping after the undo snapshot, as for a truncation, is wrong. The plan reads LeaseVoid from that snapshot, so it would keep a file whose late write then changes the rolled-back tree.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/snap-stall-rollback-start/run`. It is expected to fail.

**Known issue** A rollback stops its shard for many seconds if thousands of very deep files are open for writing. Stop those writers first.
