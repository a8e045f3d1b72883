# Metas that all started on empty directories founded a new cluster, and told mounts that confirmed files did not exist

**State** Fixed.

**Seen** With the stores running, a new mount got ENOENT for a confirmed file, and its `mkdir` was confirmed, to be lost when the directories returned.

**Cause** Empty metas cannot tell that from a first start, and a new cluster served mounts before it had any store.

**Fix** The timeline opens no session until the cluster has a replica group, which takes three stores, and a store that has data joins no other cluster. The empty metas
still draw an id, but nothing is served or confirmed under it. They found nothing at all if one of them has a `damaged-N` directory of an earlier cluster. A store
that is refused now says to put the metas' directories back.

Three stores that are empty too complete the new cluster. So a store that finds its metas in another cluster now tells them, whether it is running or starting
(`internal/meta/timeline/objections.go`). They open no session, and `status` says why. One such store is enough for a cluster that has never opened a session. One that has
needs more of them than it has stores, so a stray disk stops nothing. An operator overrules them by emptying them, or by stopping them and restarting the metas.

If no store that has data is heard before the first mount, all that runs is just as at a first start, which must be served. So the rest takes an operator's word.
With `--found-on-request`, the first meta draws an id only if its data directory has the file `FOUND`, and removes that once the id is stored (`internal/meta/replica/founding.go`).
The word is on the disk and not among the flags, so it is lost with the disk. The packaged service has the flag. So have the metas of `realmfs up`, which writes the file only if no meta
has a cluster and every store's directory is empty, and otherwise fails with the metas' reason.

Two cases are left, because they must go on working:

- `realmfs meta` without the flag. Scripts, two of the original reproducers among them, start bare metas and expect a cluster. Each process then has the disk, the arguments and the messages
  of a first start, so whatever serves the one serves the other. To close this, make the flag the default, and add the step to those scripts. A mount can protect itself [with `--cluster`](../limits/bug-new-mount-joins-another-cluster.md).
- `realmfs up` after the directories of all metas and all stores have gone. It is promised to start nodes "on the data that they have or on none", and to return "once every mount works". No store has data then.

**Test** `TestEmptyMetasServeNothingBesideStoresThatHaveData` in `internal/lab/sim/founding_test.go`, and `TestNothingIsFoundedBesideDataThatWasSetAside` in
`internal/meta/replica/era_test.go`; both fail without the fix. `TestAnOperatorOverrulesAStoreThatObjectsToANewCluster` and `TestStrayStoresStopAClusterInUseOnlyIfTheyOutnumberItsOwn`
test the limits. The reproducer says "right". `TestMetasThatFoundOnRequestServeNothingWhileAllStoresThatHaveDataAreDown`, `TestARequestFoundsOneCluster` in `internal/meta/replica` and
`TestUpFoundsAClusterOnlyIfEveryDiskIsEmpty` in `internal/lab/e2e` fail if the flag is ignored. `TestEmptyMetasServeNothingWhileAllStoresThatHaveDataAreDown`, which has no flag, is expected to fail.

**Cost** A mount of a new cluster waits for its first three stores, and for an operator if a store of another cluster has called in. One new call in protocol 4.
Installing the package takes one more step, once. Founding on request changes no format.

**Attack** A second reader added the stores' objections. Sessions that are open when an objection comes go on. A third found that [one stray store could outnumber a cluster](bug-stray-store-stops-new-mounts.md).
By the code, only who may act as a server can object, and that one can already send Raft's messages. The reproducer still says "right".

A fourth reader ran `up` on real clusters, and compared with 85a8183. One thing had broken: once empty metas had been refused, their own files counted as data, so after the stores had been emptied too, `up` still failed,
or waited for two minutes if those metas were running. So it did after a killed first `up` whose first meta was then emptied. `up` now asks the metas (`TestUpFoundsAClusterOnceTheStoresHaveLostTheirDataToo`, seen to fail first).
These held: the first meta emptied, of three and of five; everything emptied; a single meta; two first `up`s at once; a first `up` killed or interrupted. A removed founder showed [an older bug](bug-up-fails-when-a-removed-meta-exits.md).
With all metas emptied under running mounts, `up` now fails with the reason, and leaves the metas running; it used to return 0, though no mount could answer. As before, it waits in vain if only the first of two crews
is emptied, or if a mount has outlived every disk. The package's steps, and a founder's crash after it has stored the id, were only read.
Also as before, an `up` that gets SIGKILL between starting a node and writing its pid file leaves a process that `down` does not stop, and that holds its directory against the next `up`.

**Last fix** The above tells of the time when founding on request was an option. It is now the only way: the flag and the automatic founding are gone, and a script that starts bare metas creates `FOUND`.
The stores' objections went too. They guarded only the automatic founding, needed a store that has data to be heard first, and had [a bug of their own](bug-stray-store-stops-new-mounts.md).
A cluster that an operator founds by mistake still serves nobody until three empty stores have joined, and stores that have data refuse it.
The timeline still keeps its flag `unused`, which nothing reads: without it, old log entries would leave another state than they did.

`status` used to advise starting "the meta nodes that do not answer" while all of them were running and waiting for the request. It now gives one trouble, with the file's path.
`TestEmptyMetasServeNothingWhileAllStoresThatHaveDataAreDown` has lost its mark, and demands that advice too.
