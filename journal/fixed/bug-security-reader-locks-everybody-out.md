# A read-only client of one subtree shuts every mount out of any directory, the top one included

**State** Fixed.

**Kind** Hang, security.

**Promise** docs/security.md: a hostile client can "slow it down somewhat", and budgets keep it from taking what other credentials need.

**Needs** Any valid credential, even a read-only one for another subtree, and the raw protocol. It keeps 6,000 tiny calls waiting, well within its budgets of memory and time.

**Seen** In every run an honest mount's save in another show had no answer when it was killed after 30 s. Beside the same calls waiting on `Header.Position`, it takes under 40 ms. Paths that a mount has cached under a read lease do not ask, so they should be spared.

**Cause** internal/meta/shard/reads.go:79 takes one of the inode's 256 turns before anything is checked. Line 35 then waits 2 s, holding the turn, for a snapshot whose number the client has made up. So the line moves at 128 calls a second, and honest lookups, stats and listings stand behind 6,000 others. The inode need not be in the caller's subtree. (Line numbers are those of 34e1abb.)

**Fix** It came with [the lines for a launch](bug-launch-stalls-saves.md). A read waits for its snapshot, its barrier and undecided operations without a turn. Beside the same 6,000 calls, the honest save took 10 ms, in one run.
[Credentials now take turns](bug-one-credential-takes-a-whole-line.md) in those lines.

**Test** `TestReadersWhoWaitForASnapshotHoldUpNobodyElse` in `internal/meta/shard`. With the turn taken first, its honest read waits for over three hours of simulated time.

**Cost** None of its own.

**Attack** See that of the lines.
