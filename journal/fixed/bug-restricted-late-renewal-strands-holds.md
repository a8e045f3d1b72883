# A credential that was renewed after its expiry did not get its holds

**State** Fixed.

**Kind** Lasting false error. [Holds by credential](bug-supervisor-releases-any-hold.md) caused it, and no release had it.

**Found by** An independent tester with restricted credentials (a model).

**Seen** 2 of 2. A running mount took up a new name after the old one had expired, and could not release its hold.

**Cause** [A name inherited holds](bug-library-renewed-credential-stops-the-mirror.md) only within one session, and the expiry had ended that.

**Fix** At a heartbeat, the name also inherits from the credential with which the process started, whose key the handshake has proved.
A revoked one passes nothing on, or any supervisor who had stolen it would get its holds.

**Test** `TestALateRenewalInheritsHoldsUnlessTheFormerKeyIsRevoked` in `internal/lab/hostile` fails without the fix. The tester's reproducer passes.

**Cost** A new command at level 3. After a revocation, or the expiry of a credential that was itself a renewal, the new one must keep the name.
