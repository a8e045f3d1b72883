# A reservation dropped a store to a mapping

**State** Fixed.

**Kind** Lost accepted write. Reservations caused it, and no release had it.

**Found by** An independent tester of the library and of fixes (a model).

**Seen** 2 of 2. A program had mapped a file below the destination before `sync` began, and stored to it during the transfer. `msync` gave ESTALE, and the store was gone.

**Cause** Only a mapping without a mark waited. One with a mark had its pages without a lease, and the refusal of their write-back passed for a rollback's.

**Fix** Pages are now [lent under the lease](../mapped-pages-under-the-lease.md), so the reservation's recall saves and drops them. A fill whose lease is refused with EBUSY waits, mark or no mark.
Refusing to reserve while any file has a mark would have let one open log stop a mirror.

**Test** `TestOthersAtADestination`, "lose no store to a mapping". The tester's script wants its store to return during the transfer. Without that one line it passes.

**Cost** Such a program waits until the reservation ends, even to read.
