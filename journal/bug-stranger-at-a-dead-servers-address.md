# Another program at a dead meta's address made mounts drop their accepted writes, or hang

**State** Fixed.

**Kind** Lost data, which was not yet confirmed. It breaks S18: while servers are down, calls wait and do not fail.

**Seen** In the simulation, after reading which errors end a session. One meta of three died, and a node of another cluster, or of another kind, took its address.
If it had led the file's shard, `close` gave EIO and the write was gone. If it had led the timeline, `close` still waited after a minute. The other two metas were healthy.
The same happened to a write whose stores' addresses had been taken. By the code, so it does with a node of another release, or with a program that is no node at all.

**Cause** Such a stranger answers `WRONG_CLUSTER` or `MALFORMED`. The router took any answer but `UNAVAILABLE` and `NOT_LEADER` for the leader's final word, and kept its route to that address.
A client gives up its session if a commit fails for good, and also if a store's answer to a write, or to the read of its base, is final.

**Fix** After either answer the router says hello at that address (`internal/wire/strangers.go`). If a meta of its cluster answers, the refusal stands. Otherwise that meta counts as down, and the search for the leader begins.
A client pings a store in the same way. The error stays final if strangers have most of a crew's addresses: stores [object to a new cluster](bug-raft-empty-metas-serve-an-empty-tree.md) on that word,
and a command must say what is wrong. A mount then still loses its session, as it does when all metas are started on empty directories.

**Test** `TestAStrangerAtADeadMetasAddressLosesNoWrite` and `TestAWriteWaitsWhileStrangersHaveItsStoresAddresses` in `internal/lab/sim`. Both were seen to fail without the fix.
`TestACallFailsIfStrangersHaveMostOfACrewsAddresses` covers the limit.

**Cost** One more small call after each answer of `MALFORMED` or `WRONG_CLUSTER`, and one to each of the crew if that meets a stranger. No format changes.

**Attack** Not yet. Try real sockets, with a web server or another release at the address, and a stranger that was the way to a hidden leader.
