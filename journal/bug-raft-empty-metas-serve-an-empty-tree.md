# Metas that all started on empty directories founded a new cluster, and told mounts that confirmed files did not exist

**State** Partly fixed.

**Seen** With the stores running, a new mount got ENOENT for a confirmed file, and its `mkdir` was confirmed, to be lost when the directories returned.

**Cause** Empty metas cannot tell that from a first start, and a new cluster served mounts before it had any store.

**Fix** The timeline opens no session until the cluster has a replica group, which takes three stores, and a store that has data joins no other cluster. The empty metas
still draw an id, but nothing is served or confirmed under it. They found nothing at all if one of them has a `damaged-N` directory of an earlier cluster. A store
that is refused now says to put the metas' directories back.

Three stores that are empty too make the very picture of a first start. Listening for other clusters' stores would only narrow that, since they may be down or slow.
The cure is a founding that an operator asks for, once. That changes how every cluster is installed, and was not built.

**Test** `TestEmptyMetasServeNothingBesideStoresThatHaveData` in `internal/lab/sim/founding_test.go`, and `TestNothingIsFoundedBesideDataThatWasSetAside` in
`internal/replica/era_test.go`; both fail without the fix. The reproducer says "right". `TestEmptyMetasAndThreeEmptyStoresServeNothingBesideStoresThatHaveData` is expected to fail.

**Cost** A mount of a new cluster waits for its first three stores.

**Known issue** If all metas of the first crew and three stores start on empty directories together, they found a new cluster, and mounts that start then see an empty tree.
Have the services require their volumes, as with systemd's `RequiresMountsFor=`.

**Attack**
