# A frame that is written once is refused as "written again", if its writer has started a child

**State** Fixed.

**Found by** an independent tester of the clients (a model), at ebf2288e.

**Seen** A writer kept a new file open and ran `true`. The file then got more through a second descriptor, and every later snapshot refused it.

**Cause** The child closes its copy of the descriptor at its `exec`. The client took any close for the end of the contents, so the second handle seemed to patch a finished frame.

**Fix** Only a close by the process that has opened the handle counts, and the handle's end. That must be [the handle that is writing the contents](bug-mount3-truncate-by-path-makes-an-open-frame-written-again.md).

Going by that end alone would also spare a writer that closes a duplicate of its own, as a shell does for `>&3`. But the kernel sends it in the background. In a crowd, a true second write could
come first, and would be missed. So such a writer is still refused, which is the safe side.

**Cost** One `tgkill` at each close of a handle that can write.

**Test** "A child process" in `TestAWritersStateOutlastsWhatDoesNotConcernIt`, which fails without the fix.
