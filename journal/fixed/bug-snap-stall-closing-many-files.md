# Closing many files at once stopped the shard for 10 to 15 s, and held up snapshots of other directories

**State** Fixed.

**Seen** Writers closed 24,000 files that were 2,000 levels down. Another mount's small save took 10 to 15 s, and a snapshot elsewhere 14 s.

**Cause** A session that left the shard, and any snapshot, put all pending marks into one command.

**Fix** A command takes marks away until its budget is spent, and the leader sends the rest again. A snapshot's command has 32 MiB for that, and the sessions take turns in it, each from its
latest mark back. Draining all marks first would make every snapshot on the shard wait for them.

**Test** `TestACommandTakesAwayOnlyTheMarksThatItsBudgetCovers` in `internal/meta/shard/work_test.go` failed without the budget. `TestOneSessionsManyClosesDoNotKeepAnothersFromASnapshot` checks the turns.
The original reproducer says "right": the snapshot took 0.23 s, and the slowest save 0.46 s.

**Cost** If more than about 15,000 ordinary files of a shard, or 330 at depth 2,000, have been closed and not yet noted, a snapshot shows the others as still being written. It never errs the other way.
We chose that over a snapshot that waits (P5).

**Attack** A second reader found [a new bug](bug-closed-files-are-taken-for-abandoned.md), now fixed. The reproducer says "right" again.
The cost above was judged and kept. V1 and V2 hold, since such a snapshot has all the bytes and errs only towards "unfinished", and the live files are right a moment later.
Word of a close was never sure to precede a snapshot: its own mount waits only 250 ms for that. An exact answer without a wait would have to date a rewritten inode back to before the snapshot, which was not tried.
