# A read-only client of one subtree shuts every mount out of any directory, the top one included

**State** Open.

**Kind** Hang, security.

**Promise** docs/security.md: a hostile client can "slow it down somewhat", and budgets keep it from taking what other credentials need.

**Needs** Any valid credential, even a read-only one for another subtree, and the raw protocol. It keeps 6,000 tiny calls waiting, well within its budgets of memory and time.

**Seen** In every run an honest mount's save in another show had no answer when it was killed after 30 s. Beside the same calls waiting on `Header.Position`, it takes under 40 ms. Paths that a mount has cached under a read lease do not ask, so they should be spared.

**Cause** internal/shard/reads.go:79 takes one of the inode's 256 turns before anything is checked. Line 35 then waits 2 s, holding the turn, for a snapshot whose number the client has made up. So the line moves at 128 calls a second, and honest lookups, stats and listings stand behind 6,000 others. The inode need not be in the caller's subtree. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Never wait while holding a turn: catch up with the snapshot before `readers.enter`. That made this reproducer pass. The wait for undecided operations at line 104 holds a turn too.
For the class, check the caller's scope before it queues, and let one account have only a part of any shared line. The stores' `reads` and `fetches` slots are first come, first served as well.

**Test** `TestWaitingReadsHoldUpNobodyElse` in `internal/lab/hostile/attacks/waiting_reads_test.go`. It is expected to fail.

**Known issue** A hostile reader can shut all mounts out of any directory. Revoke its credential.
