# Metas that all started on empty directories founded a new cluster, and told mounts that confirmed files did not exist

**State** Partly fixed.

**Seen** With the stores running, a new mount got ENOENT for a confirmed file, and its `mkdir` was confirmed, to be lost when the directories returned.

**Cause** Empty metas cannot tell that from a first start, and a new cluster served mounts before it had any store.

**Fix** The timeline opens no session until the cluster has a replica group, which takes three stores, and a store that has data joins no other cluster. The empty metas
still draw an id, but nothing is served or confirmed under it. They found nothing at all if one of them has a `damaged-N` directory of an earlier cluster. A store
that is refused now says to put the metas' directories back.

Three stores that are empty too complete the new cluster. So a store that finds its metas in another cluster now tells them, whether it is running or starting
(`internal/timeline/objections.go`). They open no session, and `status` says why. One such store is enough for a cluster that has never opened a session. One that has
needs more of them than it has stores, so a stray disk stops nothing. An operator overrules them by emptying them, or by stopping them and restarting the metas.

If no store that has data is heard before the first mount, all that runs is just as at a first start, which must be served. No fix is possible for that
but a founding that an operator asks for, once. That changes how every cluster is installed, and was not built.

**Test** `TestEmptyMetasServeNothingBesideStoresThatHaveData` in `internal/lab/sim/founding_test.go`, and `TestNothingIsFoundedBesideDataThatWasSetAside` in
`internal/replica/era_test.go`; both fail without the fix. `TestAnOperatorOverrulesAStoreThatObjectsToANewCluster` and `TestStrayStoresStopAClusterInUseOnlyIfTheyOutnumberItsOwn`
test the limits. The reproducer says "right". `TestEmptyMetasServeNothingWhileAllStoresThatHaveDataAreDown` is expected to fail.

**Cost** A mount of a new cluster waits for its first three stores, and for an operator if a store of another cluster has called in. One new call in protocol 4.

**Known issue** If all metas of the first crew and three stores start on empty directories, and a mount starts before any store that has data calls in, a new cluster is founded and that mount sees an empty tree.
Have the services require their volumes, as with systemd's `RequiresMountsFor=`.

**Attack** A second reader added the stores' objections. Sessions that are open when an objection comes go on. A third found that [one stray store could outnumber a cluster](bug-stray-store-stops-new-mounts.md).
By the code, only who may act as a server can object, and that one can already send Raft's messages. The reproducer still says "right".

**Verdict** Another reader agrees that no rule for the nodes can close the rest: each process that runs has the disk, the arguments and the messages of a first start. A wait before the first mount would only narrow it.
But one fix is left, and it could lose no data: metas found a cluster only when an operator tells them to, once, and `up` does so only when it makes its directory. It has not been tried.
Its price is that `realmfs meta` and the packaged service no longer form a cluster by being started, as docs/operations.md has them do, so every script that sets one up must change.
A note of the cluster's id outside the data volume would need no such step, but covers no more than `RequiresMountsFor=` does, which the packaged services have.
