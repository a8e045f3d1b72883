# 65 KiB of commits take 870 MiB on every meta node, and a render node may send twenty times as much

**State** Fixed.

**Kind** Crash (out of memory on all replicas at once), security.

**Promise** docs/security.md: a render node cannot "take the memory that servers need for other credentials"; one credential gets 512 MiB at most.

**Needs** A render credential that may write one directory, and the raw protocol.

**Seen** In every run 750 sessions, with one commit of about 90 bytes each, left about 870 MiB of live heap on each of the three metas, and 1.7 GiB resident. No call was in progress. The limit of 16,384 sessions would give 19 GiB live for each shard in the subtree. That was not run.

**Cause** A shard remembers each session's last answer, with whole inodes, in the replicated session record (internal/meta/shard/commit.go:84, machine.go:283). Nine empty SetAttr steps on a file with 126 KiB of extended attributes make that 1.1 MiB. It stays until the session's next commit or its end, and is loaded again at a restart. Budgets count only calls in progress. (Line numbers are those of 34e1abb.)

**Fix** A session's record in memory now has a fixed size. Its last answer and its claims are records of their own, which are on disk only, and are read for a repeat or for a request for a lease.
The remembered answer keeps 64 KiB of inodes, and those that the commit made. The client does without the rest, as it does without those of other shards. Filling in the inodes when answering was rejected:
they may have gone, or left the caller's subtrees, and they would not be the state that the step made.

The rest of the class is counted by `internal/meta/share`. Each session has a few things of its own, and beyond those draws on a stock of its credential, so a greedy machine cannot leave its fellows with nothing.
The event that opens a session names its credential, and the count is worked out from the replicated state, so all replicas refuse alike.

- Write leases and marks (ENFILE), and files with locks (ENOLCK). The files of an ended session count until they are swept. A file that has its mark can always be leased again.
- A lease kept a copy of all its file's links, up to 250 KiB. It now keeps four directories. A flush reads the inodes that have more, one at a time. Reading them for each snapshot's push would have let a client stall the shard, so that goes by the four.
- A session that never attended gathered the contexts of every file that it had written. They now go with the lease.
- Go's maps never shrink, so sessions could have filled and emptied theirs in turn. Each is copied when it has halved.
- The timeline's reports of stuck clients (EUSERS) and deadlines of flushes (the next one waits).
- [Pins and read leases](bug-security-pins-fill-a-leader.md).

docs/security.md has the table. A server knows no machine behind a session, so one machine can still take its credential's sessions and common stock.

**Test** `TestSessionsHoldNoMoreThanABudget` in `internal/lab/hostile/attacks` (heavy): each meta now holds 2 MiB more, where it held 870. The original reproducer passes unchanged.
`internal/meta/shard/sessions_test.go` and `internal/meta/timeline/sessions_test.go` have the bounds, with small limits and restarts. `client/repeats_test.go` has the real client with shortened answers, and the flush.

**Cost** Wire 6 and meta disk 8. A commit writes one more small record, and two if it gives up a lease. A request for a lease reads one more. The effect on the main job was not measured.
A file with links in more than four directories may miss a pushed context, which costs a correction. A credential's 16,384 sessions can still keep 1 GiB of answers on a shard's disk, besides copies of the inodes that they made last.

**Attack** A second reader found two new bugs, both fixed: [a mapping's write-back was refused with ENFILE](bug-mapped-store-lost-when-leases-run-out.md), and [a repeat hid a new quota](bug-quota-missed-after-a-repeated-commit.md).
The heavy test fails on the commit before the fix (850 to 872 MiB on each meta), and differs from the marked one only by its mark. With parts of the fix taken out one at a time, the small tests caught all but the credential in a new shard's seed, which no test covers.
`TestHugeInodesChangeAsUsualThoughEveryFirstAnswerIsLost` shows that nothing broke, and passes even without the client's stand-in for a missing inode.

By reading alone: a missing inode is doubted and fetched again, a mark is never refused, the ledgers come out the same after a restart, a seed, a new era and a half-done sweep, and a flush reaches every writer. A refusal for lack of waits [could deny a snapshot that exists](bug-refused-wait-denies-a-snapshot.md), and is fixed. So is this: a session's own 16 waits were remembered for up to 2 min after its end, so only the rate of calls bounded those of sessions that come and go.
They now go with the session (`TestAnEndedSessionsWaitsForWritersAreForgotten`, which fails without that). [A stuck client that gets EUSERS can be neither seen nor reset](bug-stuck-client-is-not-listed.md), which is open.
