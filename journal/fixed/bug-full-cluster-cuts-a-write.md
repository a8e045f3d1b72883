# A cluster that filled up cut a `write` in two, and snapshots held its first part

**State** Fixed.

**Seen** `realmfs torture --rounds long-outage,full --duration 4m` reported it under P2 and P4, during [the refused work](../refused-work.md).

**Cause** The kernel sends a `write` of over 1 MiB in pieces. If the cluster became full between two, the second got ENOSPC, and the call returned short.

**Fix** A write that has begun is finished, in the margin that stores keep for accepted writes.
A quota still ends a write at its limit, with a short count, as a local file system does: the documents promise that one mount stops there exactly.

**Test** `TestAWriteThatHasBegunIsNotCutShortWhenTheClusterFillsUp` in `client/faults_test.go`. It failed without the fix. That run of `torture` was not repeated.

**Cost** A mount cannot tell the next piece from the next call, so a stream of large writes can get ENOSPC up to 32 MiB later. If the margin is too small for that, those writes wait for room.
Since [room is reserved](bug-mount-full-cluster-loses-accepted-writes.md), the rest has half of the client's credit and three quarters of the margin. Beyond those the call returns a short count.

**Attack** A second reader only read the change, and found nothing.
