# Why a commit was added to client-cooperative snapshots

## The problem

CephFS decides at the store on which side of a snapshot a write falls. The client attaches the
snapshots that it knows of, and the store clones the object if one of them is new to it. Ceph's own
developer notes say that telling the clients is not part of creating the snapshot, and that their
buffered data is flushed into it lazily. Three things follow, and each breaks a promise of ours.

1. A client that has not heard yet writes with its old context, *into* a snapshot whose creation has
   returned. The snapshot changes (P3) and holds a later write (P1).
2. The cure within that design is to wait for the client, at creation or at the first read. With a
   paused writer, CephFS made a reader of the snapshot wait 67 s. That breaks P5.
3. Two writes of one client go to two stores and may land in either order, so a snapshot can have the
   second without the first (P2): frame 8 and the `done` marker, but no frame 7.

In a randomised model of the design without a commit, the snapshot changed after it had returned in
9,495 of 10,000 schedules.

## Options

| | P1, P3 | P2 | P5 | Cost of a snapshot |
|---|---|---|---|---|
| Contexts alone | no | no | yes | one entry |
| Contexts, and wait for every writer to flush | yes | yes | no | the slowest of 4,000 clients |
| Tell every store first, and let stores refuse old contexts | yes | no | yes | the slowest of 600 stores |
| Stage at the stores, commit at the shard | yes | yes | yes | one entry, applied by a few shards |

Only the last was built; the others fail by argument, not by measurement.

## Choice

Bytes at a store mean nothing until a commit names them. The shard that takes the commit applies
snapshots in the same log, so it always knows the truth, and one commit can cover many objects and
files at once, which gives P2. Contexts still decide whether a store clones or replaces. The shard
[checks that decision](who-decides-a-clone.md), so a late context costs a correction instead of data.

## What it costs

A close needs a metadata write after the data, not beside it. It needed one anyway, for the size and
the time, so the cost is that the two cannot overlap: about one fsync and one round trip.

A write that has returned but is not confirmed falls after a snapshot, where CephFS would usually have
put it inside. `snapshot create --flush` gives reachable writers a bounded time to get it in.
