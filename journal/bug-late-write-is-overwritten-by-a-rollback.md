# A write that comes too late for a rollback is in neither the live tree nor the undo snapshot

**State** Open. It was filed as a limit, but a wait or an error may end it.

**Known issue** Lost data, by one fault: A rollback overwrites unconfirmed writes that a mount cannot commit within 0.5 s. The writer gets ESTALE.

**Kind** Others.

**Seen** A mount has accepted a write under the target, and is paused or cut off for longer than the half second that a rollback gives it. Its `fsync` or `close` then gives ESTALE.

**Cause** The bytes are only in that mount's memory when the undo snapshot is taken.

**Fix** There are three places for the write, and a promise forbids each.

- *In the undo snapshot when it is taken.* The rollback, and the snapshots that wait for it, would have to wait for a client that cannot be reached (B6, S37). That only moves the problem: after 30 s the client is fenced,
  and its writes must be rejected (B7).
- *In the undo snapshot afterwards.* A snapshot never changes (B4).
- *In the live tree afterwards.* It continues a file that the rollback has replaced. The restored frame would have the end of a bad one in it, and the next snapshot a write without those before it (B3, S33).

To confirm every `write` before it returns would leave nothing to come too late. That gives up the caching of writes which the brief asks for (B10), and stores through a mapping cannot be made to wait at all.

No confirmed write is affected (B14): such a write is never confirmed, and its program is told. Until it closes the file, that program can still read all that it wrote, and save it elsewhere.
See [a rollback and its writers](rollback-and-writers.md).

**Test** `TestAnUnconfirmedWriteThatMissesARollbackIsRefused` in `internal/lab/sim` demands the error. Those in `rivals_test.go` show that no such write is confirmed.

**Cost** None.

**Limit** A rollback overwrites unconfirmed writes that a mount cannot commit within half a second, and its undo snapshot lacks them. The writer gets ESTALE. Stop a shot's renders before rolling it back.

**Attack** There is no fix to attack. A second reader agrees that the write can be in neither of those two places, and adds two ways that the argument leaves out. A rollback could be refused while a writer has not flushed. A dead render node
would then keep its shot from being rolled back until it is fenced, which S37 forbids, and the write would be lost then. Or the late commit, which reaches the old inode, could be given a name somewhere else. That is possible, but it is a new feature, and no promise asks for it.
