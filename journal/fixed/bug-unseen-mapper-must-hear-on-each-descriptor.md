# In a container, a program must hear of a lost store on each of its descriptors

**State** Fixed.

**Found by** The developers, who tried to show that a lost store is [reported to the wrong process](bug-mount-lost-store-is-reported-to-the-wrong-process.md) in a container. It is not.

**Seen** A program mapped a file through two descriptors, had EIO after a fence, and exited. Its mount refused changes until a reset.

**Cause** The mount cannot tell that both handles are one program's, so it takes the safe side. No fix has been tried.

## How it ended

A mount now [refuses callers outside its pid namespace](../one-way-to-see-callers.md), so the modes above are gone. The mount knows the process of each handle.

**Test** `TestTheLossOfAStoreIsReportedToEachUntracedProcessToo`. `TestMounts/unseen-callers` has the refusal.
