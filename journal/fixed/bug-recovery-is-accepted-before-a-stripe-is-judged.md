# A recovery was accepted before a store had found that a stripe must be decoded

**State** Fixed.

**Found by** a second reader (a model), while [reading a test](../test-changes.md#a-wiped-store-that-had-no-data). It was then shown in the simulation in three ways, with `--missing-data`.

**Cause** `accept-recovery` refused only if a store counted an undecoded stripe. A store counted none until it had tried to decode one. So none counted while a shard did not judge
the description or the stripe's contents, nor while the stores that should hold a version did not answer.

The same count also gave a false refusal. The command waited for the unsettled pieces, and then looked once at the undecoded stripes. A store that had just lost its reason to wait, since another was removed,
still counted a stripe until its next try, up to 4 s later. That failed `TestARecoveryIsNotAcceptedWhileStoresThatAreOutHaveItsPieces` in 5 runs of 48, and each time the command worked 5 s later.

**Fix** A stripe counts from the moment that no shard names its description, until a try has shown that its parity is spare. A column that has yet to be reviewed counts too, as does a store that has yet to join the new era.
Our first fix missed that a shard's first verdict on a forgotten stripe is that it may yet be sealed. The second reader showed that, so a description without a final verdict counts too.
The command waits for both counts, and refuses after a minute without progress.

**Test** `TestARecoveryIsNotAcceptedBeforeItsParityIsKnownToBeSpare`, whose four cases fail without the fix.
