# A render client's writes of one byte all but stop repair while a store is silent

**State** Open.

**Kind** Security (denial of service). Other people's data stays at two copies for as long as it lasts.

**Promise** docs/security.md: a render credential can slow the cluster "somewhat". R10: the third copy "follows promptly".

**Needs** A hostile client with a render credential for any subtree, and one store that is silent, as after a power cut. The test keeps 400 writes in flight to each store.

**Seen** Real processes with TLS. Without the client, draining the silent store took 1.5 s. With it, 427 of about 450 copies were still missing after 60 s.

**Cause** A write may name a base of the client's own session that it never wrote. `obtainBase` (internal/store/repair.go:48) then asks all peers for it, even those that are down, and holds one of 24 slots (:58) for 3 s, up to three times.
Repair waits in the same queue, behind all those writes. Honest overwrites that need a base do too. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Give repair slots of its own, and share out the others by credential. A search for a base should not hold a slot while it waits for a store that is down. With repair taken out of the queue the reproducer passed.
The trap: without fair shares, honest overwrites on a store that is catching up still starve.

**Test** `TestRepairGoesOnBesideMadeUpBases` in `internal/lab/hostile/attacks/made_up_bases_test.go`. It is expected to fail.

**Known issue** A hostile client that may write can all but stop repair while a store is silent. Revoke its credential.
