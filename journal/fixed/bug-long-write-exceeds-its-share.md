# With TLS, one long write gets ENOSPC though it fits

**State** Fixed.

**Kind** Wrong answers.

**Seen** By a second reader of [the bound on reservations](bug-hostile-reservations-fill-the-cluster.md), in simulation. On empty stores of 64 MiB, a render client's `WriteFile` of 42 MiB got ENOSPC. Without TLS it succeeded.

**Cause** A write of the library is reserved in one piece, and a credential could reserve only about half of the room.

**Fix** A credential's share is never less than 2 GiB, the longest write (`store/engine/reserve.go`).

**Test** `TestAClientsLongWriteMayTakeAllTheRoomThatIsLeft` in `client` fails without the fix.

**Cost** A hostile writer can reserve all of a store's last 2 GiB. On a store of 8 GiB or more it could already, since the margin is 1 GiB there.

**Attack** By reading, a second reader found that the longest write, `MaxSplitWrite`, is below the least share, and that what is withheld is never negative. The test fails without the fix.
