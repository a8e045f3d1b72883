# Shared appends beside a shared mapping stalled a mount's snapshots

**State** Fixed.

**Found by** An independent tester with a recorded check (a model). ced2b657 has it too.

**Seen** Two mounts appended to one file, also under `O_SYNC`, and wrote another through mappings. With no fault, 6 of 205 snapshots of a third directory took 3 to 6 s.

**Cause** The mount opens a mapped file to write it back, and the kernel then asks for its attributes. With a new size, that answer waited for the drop of a page which a cached write had locked.
That write was waiting for the mapped writes in turn. A dump showed this once cached writes [synced their own file too](bug-mount-mapped-store-missing-before-done.md), which made it a hang. No dump was taken of the shorter stall.

**Fix** The mount's own open gets the last attributes at once, and the kernel is told to discard them.

**Test** `TestASynchronousWriteToAMappedFileThatHasGrownGoesOn`. The reproducer failed in 3 of 3 runs before, and in none of 9 after.

**Cost** None.
