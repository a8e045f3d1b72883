# A meta that booted again and its stand-in restarted each other for ever

**State** Fixed.

**Found by** An independent tester of the crews' fixes (a model).

**Seen** The first machine could call out, but its name led to the stand-in. Each restarted 12 times a second, and one more failure stopped the crew.

**Cause** With [ranks](../one-voter-for-a-seat.md), a poll replaces the serving run, even if the asker can never be reached.

**Fix** A run first calls its own address, and waits while another answers there. Its log says so.

**Test** `TestAProcessWhoseAddressLeadsToAnotherLeavesThatInPeace` in `internal/meta/replica`. The reproducer says "right".

**Cost** One more call at each start, which takes a second where a node cannot call itself.
