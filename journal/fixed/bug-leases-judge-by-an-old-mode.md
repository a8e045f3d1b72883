# With read leases, the top directory and root's descriptors were judged by an old mode

**State** Fixed.

**Found by** Developers (models), by reading.

**Seen** For up to a second after another mount's `chmod`, a user could still pass the mount's top, and root's `faccessat` on a descriptor found a file executable.
An independent tester (a model) also got the top's old extended attributes.

**Cause** The kernel could keep the top's attributes for a second. And root was exempt from the rule that a check by descriptor gets the latest attributes.

**Fix** Both exceptions are deleted, with the three special cases that the first had needed.

**Test** `TestTheTopAndRootsDescriptorsMeetANewModeAtOnceWithLeases`.

**Cost** With leases, a path through the top takes one more request of the kernel. A `stat` of the mount point now waits during an outage, as it does without leases.
