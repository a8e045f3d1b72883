# A mount is fenced while one long commit crosses a very slow link

**State** Fixed.

**Found by** [an independent check](../check-of-fences-and-backups.md) (a model).

**Seen** With real processes and TLS. A mount behind 130 kbit/s set 48 attributes of 30 kB at once, and then wrote to a file that another mount opened. It was fenced for the recall, and its `close` gave EIO. With no other mount it was fenced for silence. With 24 attributes it only just got through.

**Cause** A commit takes up to 2 MiB, and shares its connection with polls and heartbeats. So the holder seems silent, and no store sees a write.

**What failed** Counting a commit that is moving as a write on its way. The poll that says so waits behind the commit.

**Fix** That, and a commit of 32 KiB or more goes by the bulk lane, which has a connection of its own. A moving commit counts only if the oldest writes are staged and wait for its shard, so a mount that reaches no store is fenced as before.

**Cost** One more connection to a meta, for a mount that sends such commits. Mounts of level 3 keep the bug.

**Test** `TestARecallWaitsForLongCommitsOnAVerySlowLink` in `client`. The simulation throttles only the bulk lane, so the script of this name in `internal/lab/e2e/reproducers/testdata/fixed` shows it over sockets.
