# Through holes, each mount could take all the room of a quota

**State** Partly fixed.

**Kind** Wrong answers.

**Seen** Every time. Under a quota of 1 GiB, two clients each lengthened a file to 1,023 MiB, one after the other.

**Cause** A client checks growth against the room that it was last told of. Its backlog bounds how much data it can add before it hears again, but a hole takes no room there.

**Fix** A client asks all shards anew before it adds more than 64 MiB on one report, holes included. A truncation or `fallocate` of that size is committed before it returns, so the next one sees it.

Calls that overlap can still each take all the room, and so can one that follows another mount's uncommitted `write` far beyond the end, or a new quota on an open file. Not tried: a client could claim the room at its shard first.
Claims would have to be reported to the other shards, survive a new leader and end with their calls, or they would refuse others for room that is free.

**Test** `TestHolesDoNotTakeRoomThatAnotherClientHasUsed` in `client/quota_test.go`, which fails without the fix. `TestSimultaneousHolesStayWithinAQuota` is expected to fail.

**Cost** Under a quota, such growth waits for the mount's earlier writes and for a question to all shards, which takes 1 s if one is down. A large truncation also waits for its commit.

**Known issue** Several mounts that make very large sparse files at the same moment can each take all the room that a quota has left.

**Attack**
