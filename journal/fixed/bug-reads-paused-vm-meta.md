# A meta node on a paused virtual machine let healthy mounts read replaced files

**State** Fixed.

**Seen** A shard's leader was paused with its clocks, and replaced. On resuming, it gave a file that had been replaced a second before.

**Cause** A leader skipped the barrier for 0.1 s after it had last heard from its majority, by its own clocks.

**Fix** That shortcut is deleted, with the successor's wait of 125 ms. Every live read that reaches a leader, and every renewal, passes the barrier.

**Test** `TestR17ACutOffLeaderAnswersNoRead` in `client/readlease_rules_test.go`; it fails without the fix. The reproducer says "right" with leases on.

**Cost** A read that no lease answers takes one more round trip, between metas. [The other half](bug-reads-paused-vm-mount.md) has figures.

**Attack** A second reader read the change: no live read or renewal of a shard is left without the barrier, and a new leader's hold on changes did not rely on the wait that
was deleted. Nothing was found.
