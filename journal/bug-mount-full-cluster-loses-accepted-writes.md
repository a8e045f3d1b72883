# When the cluster fills up, accepted writes hang for 90 s and are then thrown away

**State** Open.

**Kind** Broken promise, and loss of accepted writes that were not yet confirmed.

**Promise** "ENOSPC comes from the write that is refused, never later" (docs/semantics.md). The same page admits the loss, though for a disk that another program fills.

**Needs** No fault, and no other program. More is under way than the stores' margin when they become full. The margin is at most 1 GiB a store, and each of 4,000 nodes may have accepted 64 MiB for the last groups that have room.

**Seen** With 48 writers on 6 mounts and three stores of 64 MiB, 28 to 41 got EIO from `close` after 90 s. Each loss ends that mount's session, with all its other writes and locks. With stores of 256 MiB, none did.

**Cause** A client accepts bytes unless it has heard that all groups are full (client/write.go:120). Nothing ties the sum over all clients to the margin (internal/store/engine/space.go:62).
After `RoomPatience` (client/internal/stores/stage.go:124) the job fails, and client/stage.go:25 gives up the session. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Accept bytes only against room that has been granted. The timeline knows the free space and the sessions, and can give each a share with its heartbeat.
When a share is used up, a `write` waits until its bytes are staged before it enters the log, and gets ENOSPC if they cannot be. A larger margin only moves the limit, and waiting for ever blocks the deletion that would make room. Not tried.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/mount-full-cluster-loses-accepted-writes/run`. It is expected to fail.

**Known issue** When the cluster fills up, accepted writes can hang for 90 s and then fail with EIO. Add stores before it is full.
