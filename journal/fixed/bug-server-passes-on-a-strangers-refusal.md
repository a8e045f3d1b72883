# A server passed on a stranger's refusal as its own, and the mount dropped its accepted writes

**State** Fixed.

**Kind** Lost data, which was not yet confirmed, and wrong answers. It breaks S18: while servers are down, calls wait and do not fail.

**Seen** By reading, and then every time in the simulation. A crew of metas was down for 15 s, and something else answered at its addresses, as a proxy does.

- Writes to files on two shards, of which the other was served: `close` gave EIO, and the writes were gone.
- A rename between those shards gave EINVAL, with only one address taken. If what answered there was not trusted, as a meta with an expired credential is not, it gave EKEYREJECTED.
- A write to a shard that the stores had yet to hear of: `close` gave EIO, and the write was gone.

**Cause** [The earlier fix](bug-stranger-at-a-dead-servers-address.md) made a client wait for strangers at the addresses that it calls itself. But a server calls others on its behalf, and what it then says is a real server's word.
A server's calls still failed for good once strangers had most of a crew's addresses. A call that ran out of time returned the last refusal with its code, though the router had not believed it.
And a shard that drives a step took any errno in a failure for the step's outcome, and had the timeline decide so.

**Fix** A meta that is on the roster waits for strangers, as a client does. One that has yet to join still fails, so as to say why.
A call that runs out of time, and the search for a new shard, turn a stranger's `MALFORMED` into `UNAVAILABLE`. A step whose other shards cannot be reached is aborted and tried again, whatever errno explains that.
`WRONG_CLUSTER` is left as it is, since stores object to a new cluster on that word. Neither a step's driver nor a client's write to a store takes it for final.

**Test** In `internal/lab/sim`: `TestWritesAcrossShardsWaitWhileStrangersHaveAShardsAddresses`, `TestARenameAcrossShardsWaitsWhileAStrangerHasAShardsAddress`,
`TestAStoreThatCannotLookUpANewShardDoesNotRefuseItsWrites` and `TestACallThatRunsOutOfTimeDoesNotPassOnAStrangersRefusal`. Each failed before the fix.
The stores' test rig now answers for the roster. `TestBadWritesAreRefused` had taken its lack of that method for the refusal of an unknown shard.

**Cost** None measured. No format changes.

**Attack** By its author's reading, a store hides its peers' refusals when it fetches a base, a forwarded write or a map.

A second reader found one more route. A step that failed to reach two shards, the first for `WRONG_CLUSTER` and the second for lack of trust, still took the second's errno for its outcome.
As a rule the abort of a stalled step reaches the timeline first, and hides that. With that abort held up, the mount lost its accepted writes every time.
Such a step is now tried again (`TestWritesAcrossShardsWaitWhileTwoKindsOfStrangerHaveTheirAddresses`, which failed without that).
By reading, no real refusal is tried for ever: a leader's own `MALFORMED` is final once it answers a hello, a shard's errno comes in a reply and not in a failure, and a shard that a fresh roster lacks is still `MALFORMED`.

A third reader saw that last test fail with its fix taken out, and found no further route by reading. The first of a step's failures still gives the code for all of them,
but each code that a stranger or a dead shard can cause there is now tried again.
