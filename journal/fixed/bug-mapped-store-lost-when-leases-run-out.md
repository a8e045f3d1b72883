# A store to a mapping was lost when other machines had taken the credential's write leases

**State** Fixed.

**Kind** Lost data.

**Seen** In the simulation, one machine took its credential's 524,288 leases on a shard. A fellow with 32 files open for writing there then had the write-back of a further file refused with ENFILE.
`msync` or `close` would have told of that, but a program that only unmaps hears nothing. docs/semantics.md counts such a store as accepted.

**Cause** A mapping's file needs no lease until its first write-back. [The share of leases](bug-security-sessions-fill-every-meta.md) let others use up what only the mount's own 65,536 files could before.

**Fix** A write-back waits for a lease, as it does for room on a full cluster. Other writes still get ENFILE. A shard cannot exempt write-backs, since any client could say that it has one.

**Test** `TestStoresToAMappingOutlastAFellowThatHasTakenAllLeases` in `internal/lab/hostile` (heavy) fails without the fix. It has the real client and the real limits, but no kernel.

**Cost** Until a lease is free, `msync`, `munmap`, `close` and the changes that the store precedes wait with it, and the mount asks up to ten times a second.
That is so at a mount's own limit too: a program that stores to more than 131,072 mapped files of one shard waits until one of them is closed.

**Attack** On a real mount, a program that ended at the mount's own limit [waited for its own closes for good](bug-exit-waits-for-its-own-leases.md). That is fixed at that limit, and remains at higher ones.
