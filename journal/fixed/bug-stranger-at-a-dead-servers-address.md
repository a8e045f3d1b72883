# Another program at a dead meta's address made mounts drop their accepted writes, or hang

**State** Fixed.

**Kind** Lost data, which was not yet confirmed. It breaks S18: while servers are down, calls wait and do not fail.

**Seen** In the simulation, after reading which errors end a session. One meta of three died, and a node of another cluster, or of another kind, took its address.
If it had led the file's shard, `close` gave EIO and the write was gone. If it had led the timeline, `close` still waited after a minute. The other two metas were healthy.
The same happened to a write whose stores' addresses had been taken. By the code, so it does with a node of another release, or with a program that is no node at all.

**Cause** Such a stranger answers `WRONG_CLUSTER` or `MALFORMED`. The router took any answer but `UNAVAILABLE` and `NOT_LEADER` for the leader's final word, and kept its route to that address.
A client gives up its session if a commit fails for good, and also if a store's answer to a write, or to the read of its base, is final.

**Fix** After either answer the router says hello at that address (`internal/wire/strangers.go`). If a meta of its cluster answers, the call is made again, and that answer stands. Otherwise that meta counts as down, and the search for the leader begins.
A client pings a store in the same way. The error stays final if strangers have most of a crew's addresses: stores [object to a new cluster](bug-raft-empty-metas-serve-an-empty-tree.md) on that word,
and a command must say what is wrong. A client that has opened a session waits even then.

**Test** `TestAStrangerAtADeadMetasAddressLosesNoWrite` and `TestAWriteWaitsWhileStrangersHaveItsStoresAddresses` in `internal/lab/sim`. Both were seen to fail without the fix.
`TestACallFailsIfStrangersHaveMostOfACrewsAddresses` covers the limit.

**Cost** One more small call, and a repeat of the first, after each answer of `MALFORMED` or `WRONG_CLUSTER`, and one to each of the crew if that meets a stranger. No format changes.

**Attack** A second reader found two holes, and closed both. A mount still lost its accepted writes if strangers had most of a crew's addresses for a moment, as when a proxy answers for metas that restart. It now waits, as for metas that are down,
and so also for a cluster that has been founded anew, until it is stopped (`TestASaveWaitsWhileStrangersHaveAllMetasAddresses`). And a meta that came back between a stranger's refusal and the hello made that refusal final
(`TestAMetaThatHasJustComeBackIsNotBlamedForAStrangersRefusal`). Both tests failed first. The call to a store is repeated in the same way, without a test of its own. An address would now have to change hands twice within three calls.

These held: a web server, a proxy's error page, another release and a silent program on real sockets, and a meta's own `MALFORMED`, which stays final (`internal/wire/transport/taken_test.go`); and a stranger at a relay's address (`TestACallFindsAnotherWayWhenAStrangerTakesItsRelaysAddress`).
By reading, an honest refusal is tried again only while the hello or the ping fails. Another store of the same cluster at a dead store's address was [a bug of its own](bug-store-answers-for-a-dead-one.md).

A third reader read the repeated calls and the mount's waiting, and found no fault. A repeat is no more than the retries that every such call already has, also for a forwarded write. Only metas answer the hello and only stores the ping,
so a node of the other kind counts as down. A hello that the caller's own limit cuts short makes nothing final. Nothing new was run.
A fourth reader found that servers still [passed a stranger's refusal on to their clients](bug-server-passes-on-a-strangers-refusal.md), which is fixed.
