# No mirror ran through a mount in a container

**State** Fixed.

**Kind** Lasting false error. Reservations caused it, and no release had it.

**Found by** `realmfs torture --light --scenarios --tasks --features --tls`, seed 268783543, six times in one run.

**Cause** A mount lets a receiver pass by its process, and refused one that it could not see.

**Fix** Such a mount lets all unseen requests of the receiver's user pass. Other users and other mounts are still kept out.

**Test** That torture's scenario `mirrorWithKills`.

**Cost** On such a mount, that user's other programs are not kept out during a transfer, as in the last release.
