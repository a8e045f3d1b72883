# A supervisor cannot release her holds after a second renewal that finds her mount without a session

**State** Fixed.

**Seen** A mount went from A to B, and set a hold. C came just after B had expired, and could not release it.

**Found by** An independent tester of the core (a model).

**Cause** Without a session, [a name inherited only from the first credential](bug-restricted-late-renewal-strands-holds.md), which the handshake shows.

**Fix** A renewed supervisor's heartbeats bring a signed note that its process has had that name. The client shows its latest note in each heartbeat, and a new name inherits from it, unless that credential has been revoked.

| Other option | Why not |
|---|---|
| Keep the latest name under the first serial | Machines share a first credential. One would inherit the holds of a name whose key it never had. |
| Show the previous credential in the handshake too | An older server takes a chain of another length for no renewal. |

**Cost** Two new fields in heartbeats, which older programs ignore. Nothing new is stored. A remount forgets the note until its next heartbeat, so one between B's expiry and C's arrival still strands the holds.

**Test** `TestALateRenewalInheritsTheHoldsOfAnEarlierRenewalThatItsClientHasHad` in `internal/lab/hostile`.
