# When thousands of mounts start a job, other nodes' saves stall

**State** Fixed, in two steps. The last paragraph has the second.

**Kind** Hangs and crashes.

**Breaks** B8.

**Seen** Beside [a launch of 4,000 mounts](../job-launch.md), the p99 of other nodes' saves rose from 58 ms to 4.1 s. It also shows on one machine: 3,000 clients with read leases, in one process,
each look up a file in ten of 50 directories, while another process saves. The three metas and three stores share two cores, and there is one shard.

**Cause** A leader let 256 clients read *each* inode at once, so thousands of reads were runnable together, each holding or wanting the read lock of the shard's state.
A commit is applied only when those have let go, and each other step of a save queues for the processors behind them. We did not trace the lock itself: the evidence is the effect of the fix.

**Fix** The lines of [the refused work](../refused-work.md) (`shard/crowds.go`). Two may read an inode at once, and a reader with others behind it also needs the shard's one shared turn. A read that nobody else is making goes straight on.
The barrier now comes before the wait, so that no turn is spent on a round trip. A later state is as good an answer, and a leader that has been deposed meanwhile gives none.

| In the launch's first 8 s | Before, three runs | After, two runs |
|---|--:|--:|
| Saves done, one at a time and 20 ms apart | 14, 12, 16 | 89, 144 |
| The median, which was 3 to 5 ms just before | 578, 586, 453 ms | 51, 19 ms |
| The slowest | 1.6, 1.5, 1.0 s | 0.25, 0.20 s |
| The launch itself | 11.0, 9.3, 8.0 s | 11.0, 6.9 s |

Snapshots were not timed, and the run on separate machines was not repeated. The renewals of read leases, 25,000 a second there, are as many as before.

Clients that each read a *different* inode are still all let in, and that does stall saves. 300 clients without leases, with ten threads each, listed 3,000 directories for 6 s. The servers shared two cores, and answered 8,000 reads a second.
The median save of another client took 1.1 and 1.2 s, in two runs. We built one more line, 16 wide, for all readers whom nobody waits behind. The median was then 1.6 and 1.2 s, and a quarter fewer reads were answered, so we took it out again.
A save begins with lookups, and each of those waits for the whole line. The leader cannot tell them from the launch's. Letting recent writers go first would not do: a render node saves once in many minutes, and one that starts a task has often just saved.

**Test** `TestALaunchKeepsFewReadersAheadOfACommit` in `internal/meta/shard` counts the readers who hold the state at once. `TestAReaderInLineIsNotAnsweredByADeposedLeader` and `TestALaunchRunsFewReadsAtOnceAndOthersGoPastIt` are beside it.
`TestALaunchOverManyDirectoriesKeepsFewReadersAheadOfACommit` showed what was left.

**Cost** A shard's crowded reads use one core, and one that misses the cache delays the others. 256 clients without leases that stat one path made 11,500 and 19,200 calls of `Stat` a second, against 15,200 and 14,900 before, with the servers on four cores.
With many more cores the old code may well be faster. No format changes.

**Attack** A second reader found nothing, by reading. The barrier still lies inside the call, so a paused leader's late answer is no different from a slow reply, and so is its pin.
A client counts its term from before it asks, which is before the barrier, and so before a successor's grace begins. Nothing waits during a turn but for the shard's state, the shared turn, or a map that another running reader is filling.
An inode's turn is always taken before the shared one. No leader was paused to try this.
A hostile client can lengthen the shared line by crowding many inodes, which need not exist. Each crowded honest read then waits for one read of each of its calls at most. That was not measured.
The new order also [keeps waiting reads from holding turns](bug-security-reader-locks-everybody-out.md), which was run.

**The second fix** The leader cannot tell a save's lookups from a launch's, but the client can. Calls now have [priorities](../the-crowd.md), and the transport lets reads in
only as processors fall idle, whatever they are about. The marked test moved to `internal/wire/transport/background_test.go`, where that line is. Saves no longer wait behind a launch's reads,
but [they are still slower](../past-runs-at-scale.md#a-crowd-on-one-machine) than the target allows, and far slower if the metas' cores are full.
