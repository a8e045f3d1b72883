# Through holes, each mount could take all the room of a quota

**State** Partly fixed.

**Kind** Wrong answers.

**Seen** Every time. Under a quota of 1 GiB, two clients each lengthened a file to 1,023 MiB, one after the other.

**Cause** A client checks growth against the room that it was last told of. Its backlog bounds how much data it can add before it hears again, but a hole takes no room there.

**Fix** A client asks all shards anew before it adds more than 64 MiB on one report, holes included. A truncation or `fallocate` of that size is committed before it returns, so the next one sees it.

Such truncations also take turns, by an ordinary lock on the directory of each quota. Unlike a claim of room in a leader's memory, that survives a new leader, ends with its session and refuses nobody.
A turn that lasts 2 s is passed over, since an absent client must hold up nobody (P5), and so are all after 30 s. A credential cannot lock a directory above its subtrees, and does without.

A `write` far beyond the end takes a turn too. The end of that enters the log only after the write's last piece, or it could be committed first. Write-backs pass a direct write meanwhile. A cached one
does without its turn if a write-back waits for it, since a snapshot may be waiting for that (P5).

What is left is growth that has been accepted and stays uncommitted: in a turn that is passed over, or in one `write` of over 64 MiB, which is committed whole. It cannot be refused any more (S42), so the others must wait for it, count it or overshoot.
A truncation that waits holds up write-backs in the kernel, and so snapshots. To count it, the holder would have to publish the amount, and a hostile reader could then have everybody refused. Neither was built.
Nor may a credential lock a directory above its subtrees, and a mount does not know of a new quota on an open file before its next commit.

**Test** `TestHolesDoNotTakeRoomThatAnotherClientHasUsed` and `TestSimultaneousHolesStayWithinAQuota` in `client/quota_test.go`, which fail without the fixes, and `TestAClientThatStallsInItsTurnAtAQuotaHoldsUpNobodyForLong`.
So do `TestSimultaneousWritesFarBeyondTheEndStayWithinAQuota`, `TestAWriteFarBeyondTheEndKeepsItsTurnAtAQuotaUntilItsLastPiece` and `TestAWriteThatAWriteBackWaitsForDoesWithoutItsTurnAtAQuota`.
`TestAHoleOfAStalledClientCountsAgainstItsQuota` is expected to fail.

**Cost** Under a quota, such growth waits for the mount's earlier writes and for a question to all shards, which takes 1 s if one is down. A large truncation also waits for its commit, for its turn, and for the shards of its quotas' directories.
It waits 2 s more while a mount that has stopped in its turn is not yet fenced.
A write far beyond the end waits for its turn in the same way, asks the shards twice, and starts a commit.

**Known issue** Mounts that each add more than 64 MiB at the same moment can overshoot a quota, if one of them stalls for 2 s, or adds it all by one long `write`, or has a credential for a subtree below the quota.

**Attack** A second reader found no fault in the first change, and added the turns. With them, of eight simultaneous truncations to 300 MiB from four mounts under 1 GiB, exactly three succeeded, five times of five.
A third reader attacked the turns. A client that kept passing the lock from one owner to the next, as any reader may, held up every large truncation for ever. Hence the 30 s (`TestTurnsAtAQuotaThatNeverEndHoldUpNobodyForEver`, which failed first).
A refused lock costs no session (`TestAClientThatMayNotLockItsQuotaKeepsItsSession`). In the simulation, a file without a quota asked for no lock, an interrupted truncation left none, and one that waited held up no other save.
By the code, neither `rmdir` nor a rollback looks at locks, and a lease that is recalled during the wait is given up.
A fourth read the turns of writes. Each way in which a split write ends also ends its turn, a fence takes the lock with the session, and two files of one mount wait for each other for seconds at most.
That reader also met [the late answer that gave room back](bug-lanes-overshoot-a-quota.md), and built nothing for what is left. A claim that is tied to a file's write lease would be out of a reader's reach, and has not been tried.
