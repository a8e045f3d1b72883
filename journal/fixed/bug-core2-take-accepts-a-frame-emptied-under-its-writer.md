# A take accepts a file that another run has emptied under its writer

**State** Fixed.

**Found by** an independent tester of the core (a model), at ebf2288e.

**Seen** A task had written 600,000 bytes of a cache when its duplicate opened that with `O_TRUNC`. The task went on at its offset and succeeded. The take was safe, with zeros in place of those bytes.

**Cause** The stamp noticed the other run, but counted only the bytes that the file then had as foreign, and it had none. It also knew only what one handle had written.

**Fix** A task remembers at which size it has left each file, whatever the handle. If another writer has come between, all below that size is foreign until it is written again or cut off.
A write that goes on at the end of a file which has become shorter cannot be told from an append that lacks its beginning, so it is foreign too (`foreignAfterLocked`).

**Cost** A map entry for each file of a running task, up to 65,536. A task that begins again at offset 0 after another has emptied its file, and does not truncate it itself, is refused.

**Test** The cases "emptied" and "replaced" of `TestAFrameOfTwoRunsIsMixedUnlessOneHasWrittenAllOfIt`, which fail without the fix. Five others show what must still be accepted.
