# Overwriters fill the stores with garbage that cannot be freed, hang for 90 s, and lose their accepted writes

**State** Open.

**Kind** Hang, and loss of accepted writes that were not yet confirmed. `close` gives EIO, and each mount loses its session.

**Promise** "ENOSPC comes from the `write` that is refused, never later" (docs/semantics.md). The loss is admitted only for a disk that another program fills. Here no program does, and all the files fit easily.

**Needs** No fault. Many mounts overwrite the same bytes quickly, and what they accept before they hear "full", up to 64 MiB each, exceeds all the free space. That takes a small or nearly full cluster.

**Seen** In every run, in the first round. 16 mounts each overwrite one file of 1 MiB, on three stores of 64 MiB. Nearly all saves wait for 90 s and are lost. Written once each, the same files take 0.2 s.
During the wait each store held 16 committed versions and 42 uncommitted ones. The clients still wanted only 4 of those 42. With 12 mounts and stores of 128 MiB nothing was lost.

**Cause** A deadlock: the stuck write needs room, and the garbage that has the room can go only after the stuck write. A client frees abandoned versions by one number, `Settled`, below which it needs nothing.
A stuck job keeps that at its first number (client/internal/writelog/commit.go:74), so all that is abandoned afterwards stays `committable` (internal/shard/guard.go:71). That includes the copy which a failed try leaves on one store, since each try has a new number (client/internal/stores/stage.go:187).
Not even the garbage below the floor goes: `tend` is silent unless all of it is below (log.go:260), and its entry would queue behind the stuck one. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Let a client name the versions that it has abandoned, in a call that does not go through its log. While stores lack room, stage only the oldest change of the log, so that room goes to what can be committed.
The grants proposed in mount-full-cluster-loses-accepted-writes would also prevent it, but only if abandoned versions and failed tries are charged to the grant.
The trap is to mend only `tend`. With the floor sent at once and ahead of the queue, 14 of 16 saves were still lost. The rest was not tried.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/suites-garbage-blocks-accepted-writes/run`. It is expected to fail.

**Known issue** On a nearly full cluster, many mounts that overwrite quickly can hang for 90 s and get EIO. Keep 64 MiB free for each writing mount.
