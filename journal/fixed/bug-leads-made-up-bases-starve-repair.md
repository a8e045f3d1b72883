# A render client's writes of one byte all but stop repair while a store is silent

**State** Fixed.

**Kind** Security (denial of service). Other people's data stays at two copies for as long as it lasts.

**Promise** docs/security.md: a render credential can slow the cluster "somewhat". R10: the third copy "follows promptly".

**Needs** A hostile client with a render credential for any subtree, and one store that is silent, as after a power cut. The test keeps 400 writes in flight to each store.

**Seen** Real processes with TLS. Without the client, draining the silent store took 1.5 s. With it, 427 of about 450 copies were still missing after 60 s.

**Cause** A write may name a base of the client's own session that it never wrote. `obtainBase` (internal/store/repair.go:48) then asks all peers for it, even those that are down, and holds one of 24 slots (:58) for 3 s, up to three times.
Repair waits in the same queue, behind all those writes. Honest overwrites that need a base do too. (Line numbers are those of 34e1abb.)

**Fix** Repair needs no slot, since its workers are few, and has a flow of its own. A store that lacks a base first asks its peers who has it, with a read of no bytes, and takes a turn to copy it only once one has (`store/bases.go`).
The questions have a line for each peer, so a silent peer holds up only those that are for it. All these lines are shared out by credential, and the caller pays for the search and for the copy.
Fair shares alone would not do: a farm has one credential, and one of its machines would still starve the others' overwrites. A proxy no longer asks stores that are down.

**Test** `TestMadeUpBasesHoldUpNeitherRepairNorOverwrites` in `internal/store/turns_test.go`, which fails without the fix. `TestRepairGoesOnBesideMadeUpBases` is now a heavy test. In the original reproducer the drain takes 1 s.

**Cost** One more round trip between stores for a write whose base the store lacks. If no peer that answers has the base, the write waits for a silent one behind its own credential's other questions. No format has changed.

**Attack** A second reader found nothing. A read of no bytes also finds a damaged copy, so a base is still put together from several, and stores that are down are still asked.
With real bases at a peer that answers questions and sends no data, one credential held 24 turns, another went on, and nobody was refused (`TestFetchesFromASlowPeerHoldUpNoOtherCredential`). Machines that share the flood's credential do wait behind it.
