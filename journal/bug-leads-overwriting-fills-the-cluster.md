# Rewriting one small file gives ENOSPC on a cluster that is 6% full

**State** Open.

**Kind** Wrong answer.

**Promise** docs/operations.md says to plan disks for "four times the data"; here they have 48 times. Servers that are behind should make calls wait, not fail (docs/semantics.md).

**Needs** No fault. Clients overwrite faster than garbage is freed, and the free space is less than a few seconds of that. So it takes a small cluster, or a large one that is nearly full.

**Seen** Real processes. One file of 32 MiB was rewritten on stores of 512 MiB, with no snapshot. About the 13th rewrite got ENOSPC, and 3 s later there was room again.
Several long xfstests (074, 192, 344, 551) fail in this way on a cluster of 1.2 GB.

**Cause** A replaced version is released only after `releaseGrace` (internal/shard/notices.go:19), and then awaits compaction. The stores count it as used and say that they are full, and the client refuses at once (client/write.go:120). (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Let a store tell "full" from "full until the garbage has gone": the shards know what they are about to release. In the second case the client should hold the `write` back, before accepting it, for as long as room is still coming. Not tried.
The trap: staged data and what snapshots hold never go by themselves, so the wait needs an end.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/leads-overwriting-fills-the-cluster/run`. It is expected to fail.

**Known issue** Very fast overwriting gives ENOSPC for some seconds on a small cluster that has room. Try again.
