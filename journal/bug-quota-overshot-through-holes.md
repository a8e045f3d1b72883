# Through holes, each mount could take all the room of a quota

**State** Partly fixed.

**Kind** Wrong answers.

**Seen** Every time. Under a quota of 1 GiB, two clients each lengthened a file to 1,023 MiB, one after the other.

**Cause** A client checks growth against the room that it was last told of. Its backlog bounds how much data it can add before it hears again, but a hole takes no room there.

**Fix** A client asks all shards anew before it adds more than 64 MiB on one report, holes included. A truncation or `fallocate` of that size is committed before it returns, so the next one sees it.

Such truncations also take turns, by an ordinary lock on the directory of each quota. Unlike a claim of room in a leader's memory, that survives a new leader, ends with its session and refuses nobody.
A turn that lasts 2 s is passed over, since an absent client must hold up nobody (P5), and so are all after 30 s. A credential cannot lock a directory above its subtrees, and does without.

A `write` far beyond the end takes no turn, and can still share room with any other large growth. Its turn would have to last until its commit, which may come long after the call, and cannot be had while more pieces may follow.
That was not built. Nor does a mount know of a new quota on an open file before its next commit.

**Test** `TestHolesDoNotTakeRoomThatAnotherClientHasUsed` and `TestSimultaneousHolesStayWithinAQuota` in `client/quota_test.go`, which fail without the fixes, and `TestAClientThatStallsInItsTurnAtAQuotaHoldsUpNobodyForLong`.
`TestSimultaneousWritesFarBeyondTheEndStayWithinAQuota` is expected to fail.

**Cost** Under a quota, such growth waits for the mount's earlier writes and for a question to all shards, which takes 1 s if one is down. A large truncation also waits for its commit, for its turn, and for the shards of its quotas' directories.
It waits 2 s more while a mount that has stopped in its turn is not yet fenced.

**Known issue** Several mounts that write far beyond the ends of their files at the same moment can each take all the room that a quota has left. So can large truncations, while a mount is stalled or its credential's subtree lies below the quota.

**Attack** A second reader found no fault in the first change, and added the turns. With them, of eight simultaneous truncations to 300 MiB from four mounts under 1 GiB, exactly three succeeded, five times of five.
A third reader attacked the turns. A client that kept passing the lock from one owner to the next, as any reader may, held up every large truncation for ever. Hence the 30 s (`TestTurnsAtAQuotaThatNeverEndHoldUpNobodyForEver`, which failed first).
A refused lock costs no session (`TestAClientThatMayNotLockItsQuotaKeepsItsSession`). In the simulation, a file without a quota asked for no lock, an interrupted truncation left none, and one that waited held up no other save.
By the code, neither `rmdir` nor a rollback looks at locks, and a lease that is recalled during the wait is given up.
