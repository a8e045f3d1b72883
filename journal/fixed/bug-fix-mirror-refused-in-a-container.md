# No mirror runs through a mount in a container

**State** Fixed.

**Kind** Lasting error. Reservations caused it, and the last release lacks it.

**Found by** `realmfs torture --light --scenarios --tasks --features --tls`, seed 268783543, six times in one run.

**Cause** A mount let a receiver pass by its process, and refused one that it could not see.

**Fix** A hidden receiver gets a view of the destination under a secret name, and copies by way of that. Every node below is its own, so the node of a request says whose it is (`internal/mount/receivers.go`).
Other programs of the same user are still refused.

**What failed** Letting all unseen requests of the receiver's user pass. Handles outside the destination then carried the reservation too: mapped writes got ESTALE, and a mount hung.

**Test** `TestOthersAtADestinationInAContainer`.

**Cost** There, each use of a file's name by the receiver takes two lookups.
