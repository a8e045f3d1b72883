# A read-only client fills a shard leader's memory with pins

**State** Fixed.

**Kind** Crash (out of memory), security.

**Promise** docs/security.md: a client cannot "take the memory that servers need for other credentials"; one credential gets 512 MiB at most.

**Needs** A read-only credential for a subtree with many files, and the raw protocol.

**Seen** In every run 1,400 sessions, each of which reported 15,360 open files once, held about 790 MiB of live heap at the leader (1.5 GiB resident) within half a minute. It grows with sessions x files. 16,384 sessions are allowed, and one report may name a million files. It is slower while others save there, but has no limit.

**Cause** internal/meta/shard/open_files.go:134 adds pins without any bound, and no budget counts them once the call is over. An empty Attend every 30 s keeps them all. (Line numbers are those of 34e1abb.)

**Fix** The proposal was to refuse the open. That cannot work: an open under a read lease sends nothing, and a report to a new leader names files that are open already. Refusing such a report would end in a fence, which a fellow of the same credential could provoke.

So no pin is refused or dropped. A session has 64 exact pins of its own, and its credential 1,048,576 more. Further ones set a bit, by inode number, in a table of 4 MiB (`internal/meta/shard/open_files_overflow.go`). An orphan whose bit is set stays.
Each report sets the bits again in the newer of two tables, and the older goes once every pin in it has ended by the usual rule. The error is always on the side of keeping, and two files share a bit only if their numbers are a multiple of 33,554,393 apart.

Read leases have a share too. A lease counts until its recall has been acknowledged and its holder has reported, since a holder that acknowledged and never reported also made the list of recalls grow without end.

**Test** `TestPinsHoldNoMoreThanABudget` in `internal/lab/hostile/attacks` (heavy): the leader now holds 52 MiB, where it held 790. The original reproducer passes unchanged.
`TestRemovedFilesStayOpenWhenAFellowHasTakenAllPins` in `internal/lab/hostile` (heavy) has a real client report to a new leader whose stock is gone. It loses 136 of 200 files if pins beyond the share are dropped.
`internal/meta/shard/spill_test.go` compares with a leader that has no bound, and `internal/meta/shard/readlease/share_test.go` has the read leases.

**Cost** A removed file whose pin has spilled is freed a poll or two later. A session that has spilled pins and falls silent keeps the older table, and with it all that its credential spills, until it attends or ends.
After a rollback, a client takes again the write leases whose pins have spilled. A credential gets about half as many read leases on a shard as before.
Filled by 16,384 sessions, with every file different, the tables alone took 151 MiB for 2,097,152 pins, 185 MiB for 1,048,576 write leases, and 353 MiB for 1,310,720 read leases, or 435 MiB once all were recalled (one run).

**Attack** A second reader found that [spilled pins kept others' files, and that an ended session could keep its pins](bug-security-spilled-pins-keep-others-files.md). Both are fixed.
Reading found no way to lose a pin by late reports, a new leader or another caller. The heavy test fails on the commit before the fix (789 MiB), and differs from the marked one only by its mark.
Two ways to lose spilled pins could be planted without failing a test: forgetting a silent session that has no exact pin, and letting a late pin lower `highest`. Each now has its test.
