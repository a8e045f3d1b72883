# No mirror runs through a mount in a container

**State** Open.

**Kind** Lasting error. Reservations caused it, and the last release lacks it.

**Found by** `realmfs torture --light --scenarios --tasks --features --tls`, seed 268783543, six times in one run.

**Cause** A mount lets a receiver pass by its process, and refuses one that it cannot see.

**Fix** None yet. Letting all unseen requests of the receiver's user pass was tried, and undone. The mirrors ran, but handles outside the destination then carried the reservation too: mapped writes got ESTALE, and a mount hung.
It would have to be kept to the nodes below the reserved directory.

**Test** `TestReproducers/fix-mirror-refused-in-a-container`, which is expected to fail.
