# A call that goes by way of another meta node is not charged for its memory

**State** Fixed.

**Kind** Crash (out of memory), security.

**Promise** docs/security.md, Budgets: calls in progress, "with what they decode to", take 64 MiB for one address and 512 MiB for one credential.

**Needs** Any credential, even a read-only one, and the raw protocol. To be fast, it needs one meta node at which no other client has saved for 10 s, such as a spare or one that leads no shard. Elsewhere the relay is paced.

**Seen** In every run 100 calls of 253 KiB held about 40 MiB at a shard's leader if sent directly, and 1.5 GiB if relayed. The same address may have about ten times as many under way, through three metas and both lanes.

**Cause** The first node charges the encoded size only. The second decodes the call on the meter of the server-to-server connection (internal/wire/relay.go:41), and internal/wire/transport/budget.go:346 charges nothing in that pool. The call then waits 2 s for a position, decoded. (Line numbers are those of 34e1abb.)

**Fix** The first node passes on the client's address with its credential. The second moves the whole bill to that account before it decodes the inner call, so memory, work and the reply
are charged as for a direct call, and the pool that all relays share is free again. The first node also charges for the copy that it sends on.
There was a second way: a call that a node was asked to pass on to itself crossed no socket, and had no meter at all. It now keeps the client's.

**Test** `TestAClientPaysForARelayedCallWhereItIsDecoded` in `internal/wire/transport/share_test.go` fails for each way without its fix. With real processes, `TestARelayedCallIsChargedWhereItIsDecoded`
in `internal/lab/hostile/attacks` (build tag `heavy`) held 1,530 MiB before, and 48 after. The original reproducer passes.

**Cost** `Relayed` has a new field. Calls that an older node passes on lack it, and share one account for each credential. Relayed calls are now paced at both nodes.

**Attack** A second reader found two flaws, and mended both. An evicted call's handler had its context ended, but its answer still went to the client. Handlers count on nobody hearing that,
though none was found to give a wrong one. Nor did the client learn that the budget was to blame, so it did not ask for more time to answer a recall. It is now turned away (`TestAnEvictedRelayedCallIsTurnedAway`).
And an IPv4 address had two accounts if only one of the nodes listened for IPv6 too (`TestAnAddressHasOneAccountInEitherForm`). Both tests are in `internal/wire/transport/bills_test.go`, and fail without their fix.
`TestTheAccountsAddUpWhateverHappensToTheBills` mixes 40,000 admissions, transfers, charges and releases with evictions, and finds no leak. By reading, no handler charges memory after its call has ended.
