# Rot that a meta meets beside a dead one stops their crew

**State** Partly fixed: not for rot in the Raft log, or that is met in a start.

**Known issue** Hang or false error: Rot in a meta's Raft log, or that it meets as it starts, stops a crew of three that has a dead member.

**Found by** A known limit, which an independent reviewer (a model) judged to have a fix.

**Seen** A member that read a bad block set all its data aside, and could not refill until the third was back. The data was only renamed.

**Cause** Unlike [the scrub](fixed/bug-raft-comparison-meets-rot.md), a compaction, a command or a state transfer did not ask whether the others could do without it. A reader of rot panics with locks held, so the process began anew at once.

**Fix** One who reads rot in the state is held inside Pebble's report of it, before it can panic (`internal/meta/replica/read_rot.go`). The member serves nobody, and keeps its log and its vote, as an outvoted one does.
It gives up its data once a majority without it is whole. If it is stopped before that, its disk gets no mark.

The held reader may have its group's lock. With a `sync.RWMutex` that stopped the simulated clock, and an older test hung. That lock now waits on a `sync.Cond`.
Another older test showed that two members whose disks refused a read for a moment waited for each other for good. After a refused read, a member now begins anew as soon as all the others answer.

**Test** `TestAMemberThatReadsRotBesideADeadOneGoesOnVoting` in `internal/meta/replica`, with wrong checksums and bad blocks, and `TestRotBesideADeadMemberCostsNoDisk`.
`TestMetaThatReadsRotBesideADeadOneStopsNobody` in `internal/lab/e2e` has real processes.

**Cost** A refill begins two seconds later. A member that is held applies nothing more, so its log grows until the third is back. If it is told to stop meanwhile, it may end with a panic.

A member that reads rot in its Raft log, or cannot start, has no log to vote with. Beside a dead member that is a second failure, which three metas do not survive (O3).

**What is left** Let A be dead, and B's log have rotted. A and B may have confirmed a command that C lacks, and whose record is the rotten one. B and C see the same whether or not that is so, and if they serve, they may lose it.
That holds for rot which hides where B's log ends. For rot that is met in a start, B has restarted beside a dead member, which [stops a crew of three](limits/bug-raft-one-dead-one-restarted-waits.md) even on a sound disk.
A running B that meets rot in an old entry still knows where its log ends, so this argument does not cover it.
A second reader (a model) accepts only the first case as a proof: the stop after a restart is a choice.
`TestAMemberThatReadsRotInItsLogBesideADeadOneGoesOnVoting` in `internal/meta/replica` shows the last, and is marked. No fix for it has been tried.
