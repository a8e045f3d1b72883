# An error to a later program with the same process id counted as the report of a lost store

**State** Fixed.

**Seen** In a test of the client, not on a real mount. A handle that may have lost stores was released with no program told. A new handle of the same file and the same process id
got EIO from a write, and the client took changes again.

**Cause** [A process may hear of such a loss through any of its handles](bug-mount-lost-store-is-reported-to-the-wrong-process.md), and is known only by its id. An exec keeps that, and a later process can get it again.

**Fix** An error on another handle of the process counts only if that handle is older than the first write-back that may have held the lost stores (`noteWriteBackLocked` in `client/fenced.go`).
The kernel writes a mapping back before an exec or an exit ends (`fuse_vma_close`), so no later program has opened such a handle. Going by the moment of the loss would not do: the later program can begin before the fence.

**Test** `TestALaterProgramWithTheSameProcessIDDoesNotHearForTheStorer` in `client/holdups_test.go`. Both cases fail without the fix.
`TestAConfirmedWriteBackDoesNotKeepANewerHandleFromHearing` guards against needless resets.

**Cost** A program that has its error only through a descriptor that it opened after the write-back, and drops the older one without an error, leaves the mount in need of a reset.

**Attack** A second reader read the fix, and found nothing new. The original reproducers of fences and mappings still say "right". An error on a descriptor that was inherited across the exec still counts, as does any error on the handle that has the loss.
