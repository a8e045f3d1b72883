# One credential takes a shard's lines, all running rollbacks, or all schedules

**State** Fixed.

**Kind** Security.

**Seen** In a survey of [every call](../../docs/resource-limits.md#every-call). Behind 12,000 reads of a millisecond each, another credential's read waited for 12 s, and for 5.7 s if they were spread over 2,000 inodes. The flood needs no right to those.
A supervisor of one subtree could keep all 64 places for rollbacks and clones busy, and could add all 256 schedules.

**Cause** All three were first come, first served.

**Fix** In a shard's lines the credentials take turns. A reader has its inode's turn while it waits in the shared line, so each inode also has a spare turn for another credential.
A credential that is limited to subtrees never has more restores or schedules than it leaves free. The leader puts its serial in the command, so older commands are applied as they were.
Rights are still checked in the turn, since that takes the same View as the read. Machines that share a credential share its turns.

**Test** `TestAFloodOfReadsHoldsUpNoOtherCredential` in `internal/meta/shard`, and `TestALimitedSupervisorLeavesRoomForOthersRollbacks` and `TestALimitedSupervisorLeavesSchedulesForTheOthers` in `internal/meta/timeline`. Each fails without the fix.

**Cost** A limited credential alone runs 32 restores at once, and has 128 schedules. A read allocates a little more, which was not timed. Three may read one inode at once if they have different credentials.

**Attack** Read: a turn that comes as its caller gives up is passed on, one ended turn never makes room for two, and no caller leaves twice. The leader overwrites a client's `asker`, an aborted restore keeps its own,
and a recovery's repeat has none. The tests fail with the shares taken out. Nothing was found. The users of one mount still share its places.
