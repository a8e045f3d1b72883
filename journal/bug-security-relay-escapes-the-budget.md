# A call that goes by way of another meta node is not charged for its memory

**State** Open.

**Kind** Crash (out of memory), security.

**Promise** docs/security.md, Budgets: calls in progress, "with what they decode to", take 64 MiB for one address and 512 MiB for one credential.

**Needs** Any credential, even a read-only one, and the raw protocol. To be fast, it needs one meta node at which no other client has saved for 10 s, such as a spare or one that leads no shard. Elsewhere the relay is paced.

**Seen** In every run 100 calls of 253 KiB held about 40 MiB at a shard's leader if sent directly, and 1.5 GiB if relayed. The same address may have about ten times as many under way, through three metas and both lanes.

**Cause** The first node charges the encoded size only. The second decodes the call on the meter of the server-to-server connection (internal/wire/relay.go:41), and internal/wire/transport/budget.go:346 charges nothing in that pool. The call then waits 2 s for a position, decoded. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Charge a relayed call at the second node to an account of the relayed credential, for memory, work and its reply. Charging the memory to the `forwardedCalls` pool made this reproducer pass, but then one client can fill that pool, which all relays share.

**Test** `TestARelayedCallIsChargedWhereItIsDecoded` in `internal/lab/hostile/attacks/relay_test.go`. It is expected to fail.

**Known issue** A hostile reader can fill a meta's memory with relayed calls. Revoke its credential.
