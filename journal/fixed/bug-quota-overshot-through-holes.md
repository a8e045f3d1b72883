# Through holes, each mount could take all the room of a quota

**State** Fixed.

**Kind** Wrong answers.

**Seen** Every time. Under a quota of 1 GiB, two clients each lengthened a file to 1,023 MiB, one after the other.

**Cause** A client checks growth against the room that it was last told of. Its backlog bounds how much data it can add before it hears again, but a hole takes no room there, and one `write` may be longer than the backlog.
What it has accepted cannot be refused any more (S42), so the others must wait for it, count it or overshoot.

**Fix** A client asks all shards anew before it adds more than 64 MiB on one report, holes included. Before more than 64 MiB of its growth would be unknown to the shards, it also announces the file's new size, and then asks once more.
The size is in the inode, beside the write lease, so it outlasts a leader, needs no right to the quota's directory, and is out of a reader's reach. The shards count it against other sessions, apart from the usage, which stays exact (S41).
It ends with the lease. The client gives that up when the write is over, and a fence takes it away. Nobody waits for another client.

Of two clients that announce at once, at least one sees the other. If the room is not enough, it gives up its lease and asks again after a random pause, so that one of them gets the room.
A long `write` announces only as far as the piece in hand, once in 64 MiB, so no room is taken on a guess.

An earlier fix had large truncations and writes take turns, by a lock on each quota's directory. It missed one long `write`, many holes of under 64 MiB each, a credential for a subtree below the quota, and a holder that stalled for 2 s. It has been removed.
Each mount can still go over by 64 MiB, as S43 says. The limits on a new quota and on a shard that is counting or down are [as they were](../../docs/semantics.md#quotas).

**Test** `TestHolesDoNotTakeRoomThatAnotherClientHasUsed`, `TestSimultaneousHolesStayWithinAQuota` and `TestSimultaneousWritesFarBeyondTheEndStayWithinAQuota` in `client/quota_test.go` failed before the earlier fixes.
`TestAHoleOfAStalledClientCountsAgainstItsQuota`, beside them, failed with the turns. So did, in `client/announce_test.go`, `TestOneLongWriteCountsAgainstItsQuotaWhileItLasts`, `TestManySmallHolesCountAgainstTheirQuotaBeforeTheirCommit`,
`TestOfTwoSubtreesThatTryForTheSameRoomExactlyOneGetsIt` and `TestAnAnnouncedSizeOutlastsItsShardsLeader`. The other tests there show that an announcement ends with its write, its interruption or its session.

**Cost** Under a quota, such growth waits for the mount's earlier writes, for one command at its shard, and for two questions to all shards, each of which takes 1 s if one is down. The file's next write needs its lease again. A large truncation also waits for its commit.
The room that a dead mount has announced stays taken until its fence. A write can be refused for room that another has announced, and is about to give back since it was refused or interrupted itself.
Two long writes that announce their last pieces at once can both be refused, where one more piece would have fitted. A hostile writer can use up a quota unseen, where it needed a visible hole.
There are new fields in wire 6 and meta disk 8. Data without them is read.

**Attack** This is of the turns, whose tests have been kept for the announcements. A second reader found no fault in the first change, and added the turns. With them, of eight simultaneous truncations to 300 MiB from four mounts under 1 GiB, exactly three succeeded, five times of five.
A third reader attacked the turns. A client that kept passing the lock from one owner to the next, as any reader may, held up every large truncation for ever. Hence the 30 s (now `TestLocksOnAQuotaThatNeverEndHoldUpNobody`, which failed first).
A refused lock costs no session (`TestAClientThatMayNotLockItsQuotaKeepsItsSession`). In the simulation, a file without a quota asked for no lock, an interrupted truncation left none, and one that waited held up no other save.
By the code, neither `rmdir` nor a rollback looks at locks, and a lease that is recalled during the wait is given up.
A fourth read the turns of writes. Each way in which a split write ends also ends its turn, a fence takes the lock with the session, and two files of one mount wait for each other for seconds at most.
That reader also met [the late answer that gave room back](bug-lanes-overshoot-a-quota.md), and proposed to tie a claim to the file's write lease.
A fifth attacked the announcements, and found two new bugs, which are fixed: they [kept a lease too long](bug-announcements-keep-a-lease.md), and their questions [outlasted a reservation](bug-reservation-ends-during-questions-about-a-quota.md).
Of eight rivals that all see each other exactly one gets the room (`TestOfManyRivalsForTheSameRoomExactlyOneGetsIt`), and the early release leaves a mark (`TestAFileStaysUnfinishedWhenItsAnnouncementEnds`). `TestQuotas` passed seeds 1 to 40.
One `write` of 270 MiB made 4 announcements and 12 questions. Short writes that lengthened a file to 4 GiB made 126 requests for the lease and 126 questions.
By reading, every way out of a call gives the lease up, a late repeat is refused by its claim, every end of a lease clears the size, and a client whose slots for requests are all taken pauses without its lock.
