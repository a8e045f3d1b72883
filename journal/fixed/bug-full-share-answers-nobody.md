# A farm that fills its share of a server's memory gets almost no answers

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** In a model that drives the real accounts, and not on a cluster. Hundreds of honest machines on one credential ask one store for about 2,000 reads of 1 MiB at once, and ask again faster than it works.
Of 5,000 reads that were let in, 4,800 were turned away once their data had been read. Of 5,000 large commits, 4,950 were turned away before they were decoded. Once the share was full, none got through.

**Cause** A call is let in for the memory that its header shows, and needs more later, to be decoded or answered. Both were held to the same mark. So new calls took whatever came free,
and those at the head of the line never found room to end. By reading, that was also so before [a share had marks](../bug-security-one-machine-fences-its-credential.md).

**Fix** A call that has been let in may grow halfway from the first mark to the second, where new calls of that size cannot go. That is 16 MiB of a whole share, and more than the largest commit of our own client needs.

**Test** `TestAFarmThatFillsItsShareStillGetsAnswers` in `internal/wire/transport/bills_test.go` gives the figures above without the fix. With it, no call that was let in is turned away.

**Cost** Evictions can begin sooner, since calls that have grown leave 16 MiB below the second mark, where there were 32. The model had none.

**Attack** By reading, a second reader found that a call which grows stays below the second mark or is held to its part as before, so no share is exceeded. The test fails without the fix. No cluster was tried.
